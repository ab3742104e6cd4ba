"""The outcomes of transactions whose starts clean-up has passed, and their handles."""

import subprocess
import time

import pytest
from conftest import LocalCluster, eventually

import lhstore
from lhstore._net._cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("brief"), "--nodes", "1", "--replicas", "1") as cluster:
        cluster.run("configure", "--retention", "10s", "--cluster", cluster.addresses)
        yield cluster


def is_too_old(store, timestamp):
    """It asks in a way that holds nothing back."""
    with store.snapshot() as now:
        now._attempt._start = timestamp
        try:
            now.get("any")
        except lhstore.TooOldError:
            return True


def test_a_commit_on_a_snapshot_that_is_too_old_fails_for_certain(store, row):
    with store.begin() as tx:
        tx.put(row, "", tx.get(row) or b"")
        store._store._cluster.open_snapshots.remove(tx._attempt)
        eventually(lambda: is_too_old(store, tx.timestamp()))
        store._store._cluster.timeout = 30
        with pytest.raises(lhstore.TooOldError):
            tx.commit()


def lost_commit(tx, monkeypatch, arrives=False):
    async def unanswered(self, request, generation, deadline=None, doubt=None, timeline=None):
        if doubt:
            if arrives:
                await call(self, request, generation, deadline, timeline=timeline)
            doubt.raised = True
        if doubt or request.coordinate.HasField("outcome"):
            raise lhstore.UnavailableError("no answer")
        return await call(self, request, generation, deadline, timeline=timeline)

    call = Cluster.call
    with monkeypatch.context() as patch, pytest.raises(lhstore.UnknownOutcomeError) as unknown:
        patch.setattr(Cluster, "call", unanswered)
        tx.commit()
    return unknown.value.handle


def test_an_outcome_is_known_until_clean_up_passes_its_commit(store, row, monkeypatch):
    with store.begin() as tx:
        tx.put(row, "", tx.get(row) or b"")
        start = tx.timestamp()
        time.sleep(2.5)
        with store.snapshot() as holding_back:
            holding_back.timestamp()
            handle = lost_commit(tx, monkeypatch)
            eventually(lambda: is_too_old(store, start))
            assert store.outcome(handle) is None


def test_an_outcome_is_known_long_after_that(store, row, monkeypatch):
    handles = []
    for committed in (True, False):
        with store.begin() as tx:
            tx.put(row, "", tx.get(row) or b"")
            handles.append(lost_commit(tx, monkeypatch, arrives=committed))
    # More than a page of later commits, each of which replaces the primary's version.
    for _ in range(60):
        with store.begin() as tx:
            tx.put(row, "", b"later")
            replaced = tx.commit()
    eventually(lambda: is_too_old(store, replaced))

    assert [store.outcome(handle) is not None for handle in handles] == [True, False]


@pytest.mark.parametrize("seconds", [0, 2.5])
def test_the_command_takes_a_handle_from_python(cluster, store, row, monkeypatch, seconds):
    with store.snapshot() as holding_back, store.begin() as tx:
        tx.put(row, "column", holding_back.get(row) or tx.get(row) or b"")
        time.sleep(seconds)
        handle = lost_commit(tx, monkeypatch)
        with pytest.raises(subprocess.CalledProcessError) as said:
            cluster.run("outcome", "--cluster", cluster.addresses, "--", handle)
    assert (said.value.returncode, b"not committed" in said.value.stdout) == (1, True)
