import asyncio
import contextlib
import pickle
import struct

import google_crc32c
import pytest

import lhstore
from lhstore._schema import ROLLED_BACK, Frame


async def coordinate_for_a_full_disk(reader, writer):
    with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
        writer.write(await reader.readexactly(8))
        while True:
            frame = Frame.FromString(await reader.readexactly(struct.unpack(">II", await reader.readexactly(8))[0]))
            answers = Frame(cluster=7, supported_level=6, cluster_level=6)
            for request in frame.requests:
                if request.coordinate.HasField("commit"):
                    answers.responses.add(id=request.id, code=ROLLED_BACK, detail="a disk is full", reason="disk_space")
                else:
                    answers.responses.add(id=request.id, timestamp=1)
            body = answers.SerializeToString()
            writer.write(struct.pack(">II", len(body), google_crc32c.value(body)) + body)


def test_an_error_names_what_a_node_had_no_room_for():
    async def put(tx):
        tx.put("row", "", b"1")

    async def main():
        with contextlib.closing(await asyncio.start_server(coordinate_for_a_full_disk, "127.0.0.1", 0)) as server:
            async with lhstore.aio.connect(f"127.0.0.1:{server.sockets[0].getsockname()[1]}", timeout=120) as store:
                await store.transact(put)

    with pytest.raises(lhstore.UnavailableError, match="a disk is full") as refused:
        asyncio.run(main())
    assert refused.value.reason == "disk_space"
    assert pickle.loads(pickle.dumps(refused.value)).reason == "disk_space"
