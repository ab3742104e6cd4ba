"""Transactions that began before a restore, which raises a bucket's horizon as a promotion or a refill does."""

import pytest
from conftest import LocalCluster

import lhstore
from lhstore._net._connection import Connection


@pytest.fixture(scope="module")
def begun(tmp_path_factory):
    """Transactions that have read the empty cluster, and have yet to commit."""
    backup = tmp_path_factory.mktemp("backup") / "b"
    with LocalCluster(tmp_path_factory.mktemp("source"), "--nodes", "1", "--replicas", "1") as source:
        source.run("put", "kept", "value", "--cluster", source.addresses)
        source.run("backup", backup, "--cluster", source.addresses)
    with (
        LocalCluster(tmp_path_factory.mktemp("target"), "--nodes", "1", "--replicas", "1") as target,
        lhstore.connect(target.addresses, timeout=10) as store,
    ):
        transactions = [store.begin() for _ in range(2)]
        for tx in transactions:
            tx.put("kept", "", tx.get("kept") or b"lost")
        target.run("restore", backup, "--cluster", target.addresses)
        yield transactions


def lose_first_answer(monkeypatch):
    async def lossy(self, request, *arguments, **options):
        response = await ask(self, request, *arguments, **options)
        if not request.coordinate.HasField("commit"):
            return response
        monkeypatch.undo()
        return None

    ask = Connection.ask
    monkeypatch.setattr(Connection, "ask", lossy)


def test_its_commit_fails_as_too_old(begun):
    with pytest.raises(lhstore.TooOldError):
        begun.pop().commit()


def test_a_commit_that_was_sent_twice_fails_as_too_old(begun, monkeypatch):
    lose_first_answer(monkeypatch)
    with pytest.raises(lhstore.TooOldError):
        begun.pop().commit()
