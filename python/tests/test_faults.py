import asyncio
import contextlib
import pickle
import signal
import socket
import struct
import time
from types import SimpleNamespace

import google_crc32c
import pytest
from conftest import LocalCluster

import lhstore
from lhstore._schema import OK, TOO_OLD, Frame, Request
from lhstore.aio.recipes import DueQueue


class Relay:
    """Stands before a node, and can cut the line at a commit, or pass the node off as one of another generation."""

    def __init__(self, node):
        self.node = node
        #: "before" keeps the commit back in `held`, and "after" loses its answer.
        self.cut = None
        self.stay_down = False
        self.down = False
        self.held = None
        self.lost_code = None
        self.generation = None
        self.descends = True
        self.keeps_oracle = False
        self.recovers_at_cut = False
        self.disputed = False
        self.first_generation = None
        self.asked_generations = set()

    async def serve(self, reader, writer):
        host, port = self.node.split(":")
        node_reader, node_writer = await asyncio.open_connection(host, port)
        lost = set()

        def fail():
            self.cut, self.down = None, self.stay_down
            if self.recovers_at_cut:
                self.generation = 7
            raise ConnectionError

        def request(frame):
            if self.down:
                raise ConnectionError
            if frame.cluster == self.generation:
                frame.cluster = 0
            for one in frame.requests:
                if one.coordinate.HasField("outcome"):
                    self.asked_generations.add(one.coordinate.outcome.generation)
                if self.cut and one.coordinate.HasField("commit"):
                    lost.add(one.id)
                    if self.cut == "before":
                        self.held = one
                        fail()

        def answer(frame):
            self.first_generation = self.first_generation or frame.cluster
            if self.generation:
                if self.descends:
                    frame.lineage.generations.add(id=self.generation, parent=frame.cluster)
                    frame.lineage.generations[-1].keeps_oracle = self.keeps_oracle
                frame.cluster = self.generation
            for one in frame.responses:
                del one.coordinated.nodes[:]
                one.disputed = self.disputed
                if one.id in lost:
                    self.lost_code = one.code
                    fail()

        await asyncio.gather(self.pump(reader, node_writer, request), self.pump(node_reader, writer, answer))

    async def pump(self, reader, writer, edit):
        with contextlib.closing(writer), contextlib.suppress(ConnectionError, asyncio.IncompleteReadError):
            writer.write(await reader.readexactly(8))
            while True:
                frame = Frame.FromString(await reader.readexactly(struct.unpack(">II", await reader.readexactly(8))[0]))
                edit(frame)
                body = frame.SerializeToString()
                writer.write(struct.pack(">II", len(body), google_crc32c.value(body)) + body)


@pytest.fixture
def through_relay(cluster):
    async def main(test):
        relay = Relay(cluster.addresses.split(",")[0])
        with contextlib.closing(await asyncio.start_server(relay.serve, "127.0.0.1", 0)) as server:
            async with lhstore.aio.connect(f"127.0.0.1:{server.sockets[0].getsockname()[1]}") as store:
                await test(relay, store)

    return lambda test: asyncio.run(main(test))


def adder(row, runs):
    async def add(tx):
        runs.append(await tx.get(row))
        tx.put(row, "", b"%d" % (int(runs[-1] or 0) + 1))

    return add


@pytest.mark.parametrize("cut", ["before", "after"])
def test_a_commit_whose_line_is_cut_takes_effect_once(through_relay, row, cut):
    async def test(relay, store):
        relay.cut, runs = cut, []
        await store.transact(adder(row, runs))
        assert (relay.cut, runs) == (None, [None])
        assert await store.transact(lambda tx: tx.get(row)) == b"1"

    through_relay(test)


@pytest.mark.parametrize("cut", ["before", "after"])
def test_an_unknown_outcome_is_not_rerun_and_is_settled_for_good(through_relay, store, row, cut):
    async def test(relay, relayed):
        relay.cut, relay.stay_down, runs = cut, True, []

        async def add(tx):
            await adder(row, runs)(tx)
            relayed._cluster.timeout = 2

        with pytest.raises(lhstore.UnknownOutcomeError) as unknown:
            await relayed.transact(add)
        relayed._cluster.timeout = 30
        handle = pickle.loads(pickle.dumps(unknown.value)).handle
        with pytest.raises(ValueError):
            store.outcome(handle[:-4])
        committed = store.outcome(handle) is not None
        if relay.lost_code is not None or cut == "before":
            assert committed == (relay.lost_code == OK)
        relay.cut, relay.down = None, False
        if relay.held:
            await relayed._cluster.call(relay.held, None)
        assert runs == [None]
        assert store.transact(lambda tx: tx.get(row)) == (b"1" if committed else None)

    through_relay(test)


@pytest.mark.parametrize("keeps_oracle", [True, False])
@pytest.mark.parametrize("cut", ["before", "after"])
def test_a_commit_in_flight_outlasts_a_recovery(through_relay, row, cut, keeps_oracle):
    async def test(relay, store):
        relay.cut, relay.recovers_at_cut, relay.keeps_oracle = cut, True, keeps_oracle
        await store.transact(adder(row, []))
        assert await store.transact(lambda tx: tx.get(row)) == b"1"
        assert relay.asked_generations <= {relay.first_generation}
        assert relay.asked_generations

    through_relay(test)


def test_no_lease_goes_by_a_disputed_time(through_relay, row):
    async def test(relay, store):
        relay.disputed = True
        queue = await DueQueue(store, row)
        async with store.begin() as tx:
            queue.add(tx, b"item")
            await tx.commit()
        with pytest.raises(lhstore.UnavailableError, match="clocks differ"):
            await queue.claim(1, 60)
        relay.disputed = False
        assert len(await queue.claim(1, 60)) == 1

    through_relay(test)


def test_a_recovery_ends_open_snapshots_and_the_store_goes_on(through_relay, row):
    async def test(relay, store):
        async with store.snapshot() as snapshot, store.begin() as tx:
            relay.generation = 7
            await store.transact(adder(row, []))
            with pytest.raises(lhstore.TooOldError):
                await snapshot.get(row)
            tx.put(row, "old", b"")
            with pytest.raises(lhstore.TooOldError):
                await tx.commit()

    through_relay(test)


def test_changes_that_a_recovery_ends_are_run_again(through_relay, row):
    async def test(relay, store):
        runs = []

        async def follow(tx):
            runs.append(await tx.cursor())
            if len(runs) == 1:
                relay.generation = 7
                await store.transact(adder(row, []))
            return [change async for change in tx.changes(runs[-1], row_prefix=row)]

        assert await store.transact(follow) == []
        assert len(runs) == 2

    through_relay(test)


def test_a_timestamp_from_before_a_recovery_gives_no_changes(through_relay, row):
    async def test(relay, store):
        async with store.snapshot() as earlier:
            since = await earlier.timestamp()
            relay.generation = 7
            await store.transact(adder(row, []))
            async with store.snapshot() as anew, store.snapshot() as later:
                with pytest.raises(lhstore.TooOldError):
                    _ = [change async for change in later.changes(since)]
                assert [change async for change in later.changes(await anew.timestamp(), row_prefix=row)] == []

    through_relay(test)


def test_another_cluster_is_not_believed(through_relay, row):
    async def test(relay, store):
        relay.generation, relay.descends = 7, False
        store._cluster.timeout = 2
        with pytest.raises(lhstore.UnavailableError, match="another cluster"):
            await store.snapshot()

    through_relay(test)


def test_a_store_leaves_a_node_that_hangs(cluster, store, row):
    node = cluster.addresses.split(",").index(store._store._cluster._addresses[0]) + 1
    cluster.signal(node, signal.SIGSTOP)
    try:
        store.transact(lambda tx: tx.put(row, "", b"x"))
        assert store.transact(lambda tx: tx.get(row)) == b"x"
    finally:
        cluster.signal(node, signal.SIGCONT)


def test_tls_and_a_snapshot_that_outlives_the_retention(tmp_path, cluster, row, monkeypatch):
    options = "--nodes", "1", "--replicas", "1", "--tls", "--retention", "2s", "--set", "fence-millis=200"
    with LocalCluster(tmp_path / "tls", *options) as secure:
        certificate = secure.folder / "certs/client"
        with lhstore.connect(secure.addresses, tls=certificate) as store:

            def read(timestamp):
                """Without a snapshot, which would hold the safe point itself."""
                request = Request(timestamp=timestamp, coordinate={"read": {"keys": [{}]}})
                return store._loop.run(lambda: store._store._cluster.call(request, None))

            before = read(0).timestamp
            store.transact(lambda tx: tx.put(row, "", b"held"))
            with store.snapshot() as held:
                store.transact(lambda tx: tx.put(row, "", b"new"))
                deadline = time.monotonic() + 60
                while read(before).code != TOO_OLD:
                    assert time.monotonic() < deadline
                    time.sleep(0.2)
                time.sleep(2)
                assert held.get(row) == b"held"
                with pytest.raises(lhstore.TooOldError), store.snapshot(at=before) as old:
                    old.get(row)
                runs = []
                with pytest.raises(lhstore.TooOldError):
                    store.transact(lambda tx: (runs.append(1), list(tx.changes(before))))
                assert len(runs) == 1, "no rerun brings the history back"

        port = secure.addresses.split(":")[1]
        look_up = socket.getaddrinfo
        with monkeypatch.context() as patch:
            patch.setattr(socket, "getaddrinfo", lambda _, *rest, **options: look_up("127.0.0.1", *rest, **options))
            for name in ["db_1", "db1.example."]:
                lhstore.connect(f"{name}:{port}", tls=certificate).close()

        secure.run("certs", "--dir", tmp_path / "other")
        with pytest.raises(lhstore.RefusedError, match="CERTIFICATE_VERIFY_FAILED"):
            lhstore.connect(secure.addresses, tls=tmp_path / "other/client")
        for addresses, tls in [(secure.addresses, None), (cluster.addresses, certificate)]:
            with pytest.raises(lhstore.Error, match="TLS"):
                lhstore.connect(addresses, tls=tls, timeout=2)


def test_a_connection_ends_when_the_nodes_certificate_does(tmp_path, monkeypatch):
    with (
        LocalCluster(tmp_path / "tls", "--nodes", "1", "--replicas", "1", "--tls") as secure,
        lhstore.connect(secure.addresses, tls=secure.folder / "certs/client") as store,
    ):
        (connection,) = store._store._cluster._connections.values()
        time.sleep(0.5)
        assert not connection.closed

        in_a_century = time.time() + 100 * 365 * 86400
        monkeypatch.setattr("lhstore._net._connection.time", SimpleNamespace(time=lambda: in_a_century), raising=False)
        deadline = time.monotonic() + 20
        while not connection.closed and time.monotonic() < deadline:
            time.sleep(0.05)
        assert connection.trouble == "its certificate has expired"


def test_a_late_copy_of_a_commit_triggers_no_second_run(through_relay, store, row, observer):
    async def trigger(tx):
        tx.trigger(observer, row)
        tx.trigger(observer, row, "second")

    async def test(relay, relayed):
        relay.cut = "before"
        await relayed.transact(trigger)
        await relayed.observers.await_idle(120)
        assert (await relayed._cluster.call(relay.held, None)).code == OK

    with store.observers.run(observer, lambda tx, *key: tx.put(*key, (tx.get(*key) or b"") + b"run")):
        through_relay(test)
        store.observers.await_idle(120)
    assert store.transact(lambda tx: list(tx.list(row))) == [("", b"run"), ("second", b"run")]
