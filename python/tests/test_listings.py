"""A listing that fails or is cancelled midway goes on where it was, and never just ends."""

import asyncio
import contextlib
import os

import pytest

import lhstore
from lhstore._net._cluster import Cluster

COLUMNS = [f"{i:03}" for i in range(40)]


def fill(store, row):
    # Random values, so that they take several pages.
    store.transact(lambda tx: [tx.put(row, column, os.urandom(100_000)) for column in COLUMNS])


def fail_every_other_page(monkeypatch, error):
    call, pages = Cluster.call, []

    async def failing(self, request, *arguments, **named):
        if request.coordinate.HasField("page"):
            pages.append(request)
            if len(pages) % 2 == 1:
                raise error
        return await call(self, request, *arguments, **named)

    monkeypatch.setattr(Cluster, "call", failing)
    return pages


@pytest.mark.parametrize("kind", ["list", "scan", "changes"])
def test_an_iterator_goes_on_after_an_error(store, row, monkeypatch, kind):
    fill(store, row)
    pages = fail_every_other_page(monkeypatch, lhstore.UnavailableError("no answer"))
    with store.snapshot() as snapshot:
        entries = {
            "list": lambda: snapshot.list(row),
            "scan": lambda: snapshot.scan(row_prefix=row),
            "changes": lambda: snapshot.changes(0, row_prefix=row),
        }[kind]()
        seen, ended = [], False
        while not ended:
            with contextlib.suppress(lhstore.UnavailableError):
                for entry in entries:
                    seen.append(entry[-2])
                ended = True
    assert seen == COLUMNS
    assert len(pages) > 2


def test_an_async_listing_goes_on_after_a_cancellation(cluster, store, row, monkeypatch):
    fill(store, row)
    fail_every_other_page(monkeypatch, asyncio.CancelledError())

    async def read():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as other, other.begin() as tx:
            tx.put(row, "own", b"")
            entries, seen = tx.list(row), []
            while True:
                with contextlib.suppress(asyncio.CancelledError):
                    async for column, _ in entries:
                        seen.append(column)
                    return seen

    assert asyncio.run(read()) == [*COLUMNS, "own"]


@pytest.mark.parametrize("reserved", [b"\xfflhnote\xff", b"\xfflhprim\xff12345678"])
def test_a_reserved_row_is_refused_at_once(store, reserved):
    with store.begin() as tx:
        with pytest.raises(ValueError, match="reserved"):
            tx.put(reserved, "column", b"value")
        with pytest.raises(ValueError, match="reserved"):
            tx.delete(reserved, "column")


def test_a_listing_can_be_closed_as_a_generator_can(cluster, store, row):
    fill(store, row)
    with store.snapshot() as snapshot:
        with contextlib.closing(snapshot.list(row)) as entries:
            next(entries)
        assert list(entries) == []

    async def read():
        async with lhstore.aio.connect(cluster.addresses, timeout=120) as other, other.snapshot() as snapshot:
            async with contextlib.aclosing(snapshot.list(row)) as entries:
                await anext(entries)
            return [entry async for entry in entries]

    assert asyncio.run(read()) == []
