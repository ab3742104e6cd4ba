"""A request that is still on its way is not sent again, and yet a node that is paused or too slow is left.

The clock and the link are simulated: each tick, the other machine acknowledges as many bytes as the test says.
"""

import asyncio
import socket
import struct
import time

import google_crc32c
import pytest

from lhstore._net import _uplink
from lhstore._net._cluster import Cluster, Doubt
from lhstore._net._connection import TICK_SECONDS, Connection
from lhstore._schema import OK, Frame, Request

KERNEL_BYTES = 4 << 20


class Link:
    """A connection's transport and its socket."""

    def __init__(self, connection):
        self.connection = connection
        self.written = self.acknowledged = 0
        #: The ids of the requests with no answer, by where their frames end.
        self.unanswered = {}
        self.requests = []
        connection.connection_made(self)
        connection.data_received(b"LHST\0\0\0\1")

    def write(self, data):
        self.written += len(data)
        requests = Frame.FromString(data[8:]).requests
        self.requests += requests
        self.unanswered[self.written] = [request.id for request in requests]

    def get_write_buffer_size(self):
        return max(0, self.written - self.acknowledged - KERNEL_BYTES)

    def get_extra_info(self, name):
        return self if name == "socket" else None

    def getsockopt(self, *_):
        return struct.pack("120xQ", self.acknowledged)

    def abort(self):
        pass

    def carry(self, size, answers):
        self.acknowledged = min(self.written, self.acknowledged + size)
        for end in [end for end in self.unanswered if answers and end <= self.acknowledged]:
            responses = [{"id": request_id, "code": OK} for request_id in self.unanswered.pop(end)]
            body = Frame(supported_level=6, responses=responses).SerializeToString()
            self.connection.data_received(struct.pack(">II", len(body), google_crc32c.value(body)) + body)


@pytest.fixture
def first_failure(monkeypatch):
    """Gives the second at which the first of some commits is given up, or None if all are answered."""

    async def stay_unopened(*_):
        pass

    async def main(sizes, bytes_per_second, answers=True, stops_after=60):
        now = 0
        monkeypatch.setattr(asyncio.get_running_loop(), "time", lambda: now)
        cluster = Cluster(["127.0.0.1:1", "127.0.0.1:2"], None, 30)
        cluster._loop = asyncio.get_running_loop()
        link, doubt = Link(cluster._connection(cluster.addresses[0])), Doubt()
        calls = []
        for size in sizes:
            request = Request(coordinate={"commit": {"writes": [{"value": bytes(size)}]}})
            calls.append(asyncio.create_task(cluster.call(request, None, 24, doubt)))
            await asyncio.sleep(0)
        while not (doubt.raised or all(call.done() for call in calls)):
            now += TICK_SECONDS
            link.carry(int(bytes_per_second * TICK_SECONDS) if now < stops_after else 0, answers)
            link.connection.tick(0, wanted=True)
            await asyncio.sleep(0)
        return now if doubt.raised else None

    monkeypatch.setattr(Connection, "_open", stay_unopened)
    return lambda *arguments, **options: asyncio.run(main(*arguments, **options))


@pytest.mark.parametrize(
    ("sizes", "bytes_per_second"), [([100_000] * 300, 2_500_000), ([8_000_000], 350_000), ([500_000, 10], 50_000)]
)
def test_commits_that_a_slow_link_carries_in_time_are_sent_once(first_failure, sizes, bytes_per_second):
    assert first_failure(sizes, bytes_per_second) is None


def test_a_paused_node_is_left_though_its_kernel_goes_on_taking_data(first_failure):
    assert first_failure([100_000] * 300, 2_500_000, answers=False) == pytest.approx(1.7, abs=0.15)


def test_a_link_that_stops_is_left(first_failure):
    assert first_failure([100_000] * 300, 2_500_000, stops_after=5) == pytest.approx(6.5, abs=0.15)


def test_a_link_that_is_too_slow_is_left_in_time_for_another_node(first_failure):
    assert first_failure([1_000_000], 10_000) == pytest.approx(18, abs=0.15)


@pytest.mark.parametrize("transfer", ["up", "down", None])
def test_only_renewals_and_outcomes_go_round_a_slow_transfer(monkeypatch, transfer):
    pressing = [
        Request(coordinate={"outcome": {}}),
        Request(timestamps={"oldest_open": 5}),
        Request(coordinate={"renew": {}, "ticket": 5}),
        Request(take_work={"holding": [5]}),
        Request(enlist={"worker": 5}),
    ]
    links = []

    async def open_link(connection, _):
        links.append(Link(connection))

    async def main():
        cluster = Cluster(["127.0.0.1:1"], None, 30)
        cluster._loop = asyncio.get_running_loop()
        cluster.post(Request(key=bytes(1 << 20 if transfer == "up" else 1)))
        await asyncio.sleep(0)
        links[0].carry(1000, answers=False)
        if transfer == "down":
            links[0].connection.data_received(struct.pack(">II", 1 << 20, 0))
        for _ in range(2):
            links[0].connection.tick(0, wanted=True)
        for request in [*pressing, Request(take_work={"limit": 1})]:
            cluster.post(request)
        await asyncio.sleep(0)

    monkeypatch.setattr(Connection, "_open", open_link)
    asyncio.run(main())
    copies = [request for link in links[1:] for request in link.requests]
    for request in copies:
        request.ClearField("id")
    assert copies == (pressing if transfer else [])


def test_a_second_connection_that_fails_costs_neither_the_node_nor_an_outcome(monkeypatch):
    links = []

    async def open_link(connection, _):
        links.append(Link(connection))

    async def main():
        cluster = Cluster(["127.0.0.1:1", "127.0.0.1:2"], None, 30)
        cluster._loop = asyncio.get_running_loop()
        cluster.post(Request(key=bytes(1 << 20)))
        await asyncio.sleep(0)
        links[0].carry(1000, answers=False)
        first = links[0].connection
        for _ in range(2):
            first.tick(0, wanted=True)
        outcome = Request(coordinate={"outcome": {}})
        second = cluster._way_for(outcome)
        assert second is not first
        second.ask(outcome, 0, cluster.now() + 5, 5, impatient=False)
        second.close("the node has no room")
        assert cluster._way_for(outcome) is first

    monkeypatch.setattr(Connection, "_open", open_link)
    asyncio.run(main())


def test_the_kernel_tells_what_a_node_that_reads_nothing_has_not_taken():
    async def main(listener):
        loop = asyncio.get_running_loop()
        transport, _ = await loop.create_connection(asyncio.Protocol, *listener.getsockname())
        uplink = _uplink.Uplink()
        uplink.queued = 1 << 20
        transport.write(bytes(uplink.queued))
        uplink.advance(transport)
        assert uplink.arrived < 100_000
        with listener.accept()[0] as node:
            node.setblocking(False)
            unread = uplink.queued
            while unread:
                unread -= len(await loop.sock_recv(node, unread))
            deadline = time.monotonic() + 60
            while uplink.arrived < uplink.queued:
                assert time.monotonic() < deadline
                await asyncio.sleep(0.01)
                uplink.advance(transport)
        transport.abort()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        asyncio.run(main(listener))
