import json
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest

import lhstore

ROOT = Path(__file__).resolve().parents[2]


class LocalCluster:
    def __init__(self, folder, *options):
        self.folder = folder
        self.options = options

    def __enter__(self):
        try:
            self.run("cluster", "up", "--dir", self.folder, "--port", "0", "--memory", "512MiB", *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.addresses = (self.folder / "addresses").read_text().strip()
        return self

    def __exit__(self, *_):
        self.run("cluster", "down", "--dir", self.folder)

    def run(self, *arguments):
        return subprocess.run([ROOT / "bin/lhstore", *arguments], check=True, stdout=subprocess.PIPE).stdout

    def buckets(self):
        return json.loads(self.run("status", "--json", "--cluster", self.addresses))["buckets"]

    def signal(self, node, number=signal.SIGKILL):
        os.kill(int((self.folder / f"node-{node}/pid").read_text()), number)

    def start(self, node):
        self.run("cluster", "start", str(node), "--dir", self.folder)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), "--nodes", "3") as cluster:
        yield cluster


@pytest.fixture
def store(cluster):
    with lhstore.connect(cluster.addresses, timeout=120) as store:
        yield store


@pytest.fixture
def observer(store, row):
    """Its name, which is also its column prefix."""
    store.observers.define(row, row)
    yield row
    store.observers.drop(row)


def eventually(condition):
    deadline = time.monotonic() + 120
    while not (result := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return result


@pytest.fixture
def row():
    return uuid.uuid4().hex
