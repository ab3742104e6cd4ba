"""The cluster for users' own tests."""

import os
import signal
import socket
import subprocess
import sys

import pytest
from conftest import ROOT, eventually

from lhstore.testing import TestCluster

USERS_TEST = """
import pathlib, pytest

def test_two_nodes_are_lost_in_turn(lhstore_cluster, lhstore_store):
    pathlib.Path("addresses").write_text(lhstore_cluster.addresses)
    lhstore_cluster.kill(1)
    lhstore_store.transact(lambda tx: tx.put("row", "", b"kept"))
    lhstore_cluster.restart(1)
    lhstore_cluster.pause(2)
    assert lhstore_store.transact(lambda tx: tx.get("row")) == b"kept"
    with pytest.raises(RuntimeError, match="there is no node 4"):
        lhstore_cluster.kill(4)
"""

DOOMED = """
from lhstore.testing import TestCluster
cluster = TestCluster(nodes=1)
cluster.pause(1)
input(cluster.addresses + "\\n")
"""


@pytest.fixture
def temporary(tmp_path, monkeypatch):
    (tmp_path / "temporary").mkdir()
    monkeypatch.setenv("LHSTORE_HOME", str(ROOT))
    monkeypatch.setenv("LHSTORE_JAVA_OPTS", f"-Djava.io.tmpdir={tmp_path}/temporary")
    return tmp_path / "temporary"


def is_listening(address):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(address.split(":")[1]))) == 0


def test_an_installed_package_gives_any_project_the_fixtures(tmp_path, temporary):
    (tmp_path / "test_own.py").write_text(USERS_TEST)
    subprocess.run([sys.executable, "-m", "pytest", "--quiet", "test_own.py"], cwd=tmp_path, check=True)
    assert not list(temporary.iterdir())
    assert not any(map(is_listening, (tmp_path / "addresses").read_text().split(",")))


def test_nothing_is_left_of_a_paused_cluster_whose_owner_is_killed(temporary):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", DOOMED], **pipes, text=True, start_new_session=True) as owner:
        address = owner.stdout.readline()
        assert is_listening(address) and list(temporary.iterdir())
        os.killpg(owner.pid, signal.SIGKILL)
    eventually(lambda: not list(temporary.iterdir()))
    assert not is_listening(address)


def test_a_cluster_that_cannot_start_says_why(temporary, monkeypatch):
    with pytest.raises(RuntimeError, match="at least one node"):
        TestCluster(0)
    monkeypatch.setenv("LHSTORE_HOME", str(temporary))
    with pytest.raises(RuntimeError, match="set LHSTORE_HOME"):
        TestCluster()
