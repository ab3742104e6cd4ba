"""Clients beside a restore, which raises a bucket's horizon as a promotion or a refill does, or a standby's start."""

import asyncio
import socket

import pytest
from conftest import LocalCluster

import lhstore
from lhstore._net._connection import Connection
from lhstore._schema import Request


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


def test_a_standby_in_its_first_copy_gives_no_snapshot_and_denies_no_table(tmp_path):
    async def write(tx):
        tx.put("row", "", b"")

    async def check(addresses, source):
        async with lhstore.aio.connect(addresses, timeout=120) as store:
            plan = {"url": source, "standby": {"source": {"addresses": source}}}
            await store._cluster.ask(Request(admin={"job": {"submit": {"restore": plan}}}))
            with pytest.raises(lhstore.UnavailableError, match="first copy"):
                await store.table("pages")
            with pytest.raises(lhstore.RefusedError, match="takes no writes"):
                await store.transact(write)
        with pytest.raises(lhstore.UnavailableError):
            async with lhstore.aio.connect(addresses, timeout=5) as store, store.snapshot() as view:
                await view.timestamp()

    with (
        socket.create_server(("127.0.0.1", 0)) as silent,
        LocalCluster(tmp_path, "--nodes", "1", "--replicas", "1") as standby,
    ):
        asyncio.run(check(standby.addresses, f"127.0.0.1:{silent.getsockname()[1]}"))
