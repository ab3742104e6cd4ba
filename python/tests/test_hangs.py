"""Every call ends by its deadline, a store leaves a node that fails it, and a program can always exit."""

import asyncio
import contextlib
import gc
import socket
import struct
import subprocess
import sys
import threading
import time
import types

import google_crc32c
import pytest

import lhstore
from lhstore._net._connection import Connection
from lhstore._schema import OK, TOO_OLD, UNDECIDED, Frame

PATIENCE = 60


class FakeNode:
    """Answers with `code`, or not at all if that is None, and keeps the open snapshots that it is told of."""

    def __init__(self, host="127.0.0.1", port=0):
        self.code = OK
        self.clock = 100
        self.fence = 0
        self.reported = []
        self._listener = socket.create_server((host, port))
        self.port = self._listener.getsockname()[1]
        self.address = f"{host}:{self.port}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self):
        while True:
            threading.Thread(target=self._serve, args=[self._listener.accept()[0]], daemon=True).start()

    def _serve(self, peer):
        with peer, peer.makefile("rb") as incoming, contextlib.suppress(OSError, struct.error):
            preamble = incoming.read(8)
            if self.code is not None:
                peer.sendall(preamble)
            while True:
                frame = Frame.FromString(incoming.read(struct.unpack(">II", incoming.read(8))[0]))
                self.reported += [r.timestamps.oldest_open for r in frame.requests if r.timestamps.oldest_open]
                if self.code is not None:
                    body = self._answer(frame).SerializeToString()
                    peer.sendall(struct.pack(">II", len(body), google_crc32c.value(body)) + body)

    def _answer(self, frame):
        answer = Frame(cluster=7, supported_level=6)
        for request in frame.requests:
            self.clock += 1
            response = answer.responses.add(id=request.id, code=self.code, timestamp=self.clock, fence=self.fence)
            for _ in request.coordinate.read.keys:
                response.coordinated.found.add()
        return answer


async def until(condition):
    deadline = time.monotonic() + PATIENCE
    while not condition():
        assert time.monotonic() < deadline
        await asyncio.sleep(0.01)


def output_of(program):
    start = f"import lhstore, signal, sys, threading\nport = {FakeNode().port}\n"
    command = [sys.executable, "-c", start + program]
    done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, check=False)
    assert (done.returncode, done.stderr) == (0, "")
    return done.stdout


@pytest.mark.parametrize("resource", ["store.snapshot()", "store"])
def test_a_program_exits_though_a_generator_closes_something_at_its_end(resource):
    program = f"""
store = lhstore.connect(f"127.0.0.1:{{port}}")
def rows():
    with {resource}:
        yield "first"
left = rows()
print(next(left))
"""
    assert output_of(program) == "first\n"


def test_a_signal_handler_may_close_the_store_at_any_line_of_a_call():
    program = """
def closing_at(line, store):
    def trace(frame, event, argument):
        nonlocal line
        line -= 1
        if line == 0:
            store.close()
        return trace
    sys.settrace(trace)
    try:
        store.snapshot()
    except (RuntimeError, lhstore.UnavailableError) as error:
        assert "closed" in str(error), error
    sys.settrace(None)
    store.close()
    return line <= 0
line = 1
while closing_at(line, lhstore.connect(f"127.0.0.1:{port}")):
    line += 1
print(line > 20)
"""
    assert output_of(program) == "True\n"


def test_a_worker_finds_a_host_name_after_the_main_thread_has_returned():
    program = """
def work():
    threading.main_thread().join()
    with store.snapshot():
        store._loop.run(lambda: drop_connections())
    with store.snapshot() as snapshot:
        print(snapshot.get("row"))
async def drop_connections():
    store._store._cluster._close_connections("broken")
store = lhstore.connect(f"localhost:{port}", timeout=20)
threading.Thread(target=work).start()
"""
    assert output_of(program) == "None\n"


def test_a_store_connects_where_no_thread_can_be_started(monkeypatch):
    """As in Python 3.12.0 to 3.12.2, once the main thread has returned."""
    node = FakeNode()

    def refuse(*_):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    monkeypatch.setattr("lhstore._net._names._thread", types.SimpleNamespace(start_new_thread=refuse))
    with lhstore.connect(f"localhost:{node.port}", timeout=20) as store, store.snapshot() as snapshot:
        assert snapshot.get("row") is None


@pytest.mark.parametrize("closes_the_store", [False, True])
def test_the_collector_may_close_things_on_the_stores_own_thread(closes_the_store):
    store = lhstore.connect(FakeNode().address)
    closed_on = []

    def rows():
        with store if closes_the_store else store.snapshot():
            try:
                yield
            finally:
                closed_on.append(threading.current_thread().name)

    async def collect():
        cycle = [generators.pop()]
        cycle.append(cycle)
        del cycle
        gc.collect()

    generators = [rows()]
    next(generators[0])
    caller = threading.Thread(target=store._loop.run, args=[collect], daemon=True)
    caller.start()
    caller.join(PATIENCE)
    assert (closed_on, caller.is_alive()) == (["lhstore"], False)
    store.close()


def test_a_name_whose_first_address_is_silent_leads_to_its_second(monkeypatch):
    silent = FakeNode("127.0.0.2")
    silent.code = None
    FakeNode("127.0.0.3", silent.port)
    look_up = socket.getaddrinfo

    def both(host, *rest, **options):
        hosts = ["127.0.0.2", "127.0.0.3"] if host == "nodes.test" else [host]
        return [found for one in hosts for found in look_up(one, *rest, **options)]

    monkeypatch.setattr(socket, "getaddrinfo", both)
    with lhstore.connect(f"nodes.test:{silent.port}") as store, store.snapshot() as snapshot:
        assert snapshot.get("row") is None


@pytest.mark.parametrize("code", [None, UNDECIDED])
def test_a_store_leaves_a_failing_node_though_no_call_waits_for_that(code):
    nodes = {node.address: node for node in (FakeNode(), FakeNode())}

    async def main():
        async with lhstore.aio.connect(nodes) as store:
            first = store._cluster._addresses[0]
            nodes[first].code = code
            call = asyncio.ensure_future(store.snapshot())
            await asyncio.sleep(0)
            call.cancel()
            async with asyncio.timeout(20):
                await until(lambda: store._cluster._addresses[0] != first)

    asyncio.run(main())


def test_calls_that_wait_for_their_turn_end_by_the_same_deadline():
    node = FakeNode()

    async def main():
        async with lhstore.aio.connect(node.address) as store:
            node.code, store._cluster.timeout = None, 1
            shared = store.snapshot()
            calls = [store.snapshot().timestamp() for _ in range(512 * 20)] + [shared.get("row") for _ in range(20)]
            began = time.monotonic()
            errors = await asyncio.gather(*calls, return_exceptions=True)
            assert {type(error) for error in errors} == {lhstore.UnavailableError}
            assert time.monotonic() - began < 15

    asyncio.run(main())


def test_the_oldest_snapshot_is_reported_though_it_changes_all_the_time():
    node = FakeNode()

    async def main():
        async with lhstore.aio.connect(node.address) as store:

            async def replace_the_oldest():
                older = await store.snapshot()
                while True:
                    newer = await store.snapshot()
                    await older.close()
                    older = newer

            churn = asyncio.create_task(replace_the_oldest())
            await until(lambda: len(node.reported) >= 3)
            churn.cancel()

    asyncio.run(main())


def test_a_snapshot_at_a_timestamp_is_reported_before_it_opens():
    node = FakeNode()
    with lhstore.connect(node.address) as store, store.snapshot(at=50):
        assert 50 in node.reported


def test_a_snapshot_below_the_fence_is_never_reported():
    node = FakeNode()
    node.fence = 60

    async def main():
        async with lhstore.aio.connect(node.address) as store, store.snapshot(at=50), store.snapshot(at=70):
            await until(lambda: len(node.reported) >= 2)

    asyncio.run(main())
    assert set(node.reported) == {70}


def test_a_snapshot_that_is_too_old_hides_no_later_one():
    node = FakeNode()

    async def main():
        async with lhstore.aio.connect(node.address) as store, store.snapshot() as old, store.snapshot() as sound:
            node.code = TOO_OLD
            with pytest.raises(lhstore.TooOldError):
                await old.get("row")
            node.code = OK
            timestamp = await sound.timestamp()
            await until(lambda: timestamp in node.reported)

    asyncio.run(main())


def test_deadlines_are_kept_after_a_shortage_of_memory(monkeypatch):
    node = FakeNode()

    def fail_once(*_, **__):
        monkeypatch.undo()
        raise MemoryError

    async def main():
        async with lhstore.aio.connect(node.address) as store:
            node.code, store._cluster.timeout = None, 0.3
            monkeypatch.setattr(Connection, "tick", fail_once)
            with pytest.raises(lhstore.UnavailableError):
                await asyncio.wait_for(store.snapshot().timestamp(), PATIENCE)

    asyncio.run(main())


def test_a_commit_that_runs_out_of_memory_is_unknown(monkeypatch):
    def fail(*_, **__):
        raise MemoryError

    with lhstore.connect(FakeNode().address) as store, store.begin() as tx:
        tx.put("row", "column", b"")
        monkeypatch.setattr(Connection, "ask", fail)
        with pytest.raises(lhstore.UnknownOutcomeError):
            tx.commit()


def test_snapshots_are_renewed_after_an_unexpected_exception(monkeypatch):
    node = FakeNode()

    async def main():
        async with lhstore.aio.connect(node.address) as store, store.snapshot():
            call = store._cluster.call

            async def fail_once(*_):
                monkeypatch.setattr(store._cluster, "call", call)
                node.reported.clear()
                raise MemoryError

            monkeypatch.setattr(store._cluster, "call", fail_once)
            await until(lambda: store._cluster.call is call and node.reported)

    asyncio.run(main())


def test_with_eager_tasks_a_call_ends_whose_connection_fails_at_once(monkeypatch):
    async def no_route(*_):
        raise OSError("no route to the node")

    async def main():
        # Python 3.11 has no such tasks.
        asyncio.get_running_loop().set_task_factory(getattr(asyncio, "eager_task_factory", None))
        with pytest.raises(lhstore.UnavailableError, match="no route"):
            async with asyncio.timeout(PATIENCE), lhstore.aio.connect(FakeNode().address, timeout=1):
                pass

    monkeypatch.setattr(Connection, "_connect", no_route)
    asyncio.run(main())
