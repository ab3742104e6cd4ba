import asyncio
import contextlib
import struct

import google_crc32c
import pytest

import lhstore
from lhstore._schema import Frame


async def answer_all_with_an_empty_ok(reader, writer):
    """As a node of 0.1.0 does to an operation that it does not know."""
    with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
        writer.write(await reader.readexactly(8))
        while True:
            frame = Frame.FromString(await reader.readexactly(struct.unpack(">II", await reader.readexactly(8))[0]))
            body = Frame(cluster=7, responses=[{"id": request.id} for request in frame.requests]).SerializeToString()
            writer.write(struct.pack(">II", len(body), google_crc32c.value(body)) + body)


def test_a_node_without_a_coordinator_confirms_no_commit():
    async def put(tx):
        tx.put("row", "", b"1")

    async def main():
        with contextlib.closing(await asyncio.start_server(answer_all_with_an_empty_ok, "127.0.0.1", 0)) as server:
            async with lhstore.aio.connect(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", timeout=120) as store:
                await store.transact(put)

    with pytest.raises(lhstore.RefusedError, match="finish upgrading the nodes"):
        asyncio.run(main())
