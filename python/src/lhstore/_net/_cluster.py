"""Gets each request answered by some node: failover, resending and generations."""

import asyncio
import contextlib
import copy
import math
import random
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any

from lhstore._errors import ConflictError, Error, RefusedError, TooOldError, UnavailableError, UnknownOutcomeError
from lhstore._handle import Handle
from lhstore._net._connection import TICK_SECONDS, Connection, load_tls, split_address
from lhstore._net._link import LINKED_BYTES, Agent, LinkedConnection
from lhstore._net._names import Names
from lhstore._net._snapshots import REPORT_SECONDS, OpenSnapshots
from lhstore._net._subjects import client_name, own_subject
from lhstore._schema import CONFLICT, HANDLED, OK, REFUSALS, REFUSED, ROLLED_BACK, TOO_OLD, UNDECIDED, Message, Request
from lhstore._slow import OnSlow, Timeline
from lhstore._tables import Tables

_PATIENCE_SECONDS = 1.5
#: A node that held a request this long has done the backing off.
_HELD_SECONDS = 0.3
_CROWD_FACTOR = 8
#: How a coordinator's answer ends if its time was over before any node had said what was wrong.
_UNEXPLAINED = "no node answered"
_SPREAD_SECONDS = 60.0
#: A second connection must open on a link that is full.
_ASIDE_SECONDS = 5.0
#: How many names are looked up at once, in case the first is slow to be found.
_NAMES_AHEAD = 4
_LONGEST_MILLIS = 600_000
#: Of the time that is left. The rest is for learning the outcome.
_COMMIT_SHARE = 0.8
#: Of the time that is left. The rest is for the coordinator's answer to arrive.
_COORDINATOR_SHARE = 0.85

_FINAL = {OK, CONFLICT, TOO_OLD, ROLLED_BACK} | REFUSALS
_ERRORS: dict[int, type[Error]] = {CONFLICT: ConflictError, TOO_OLD: TooOldError, ROLLED_BACK: UnavailableError}


class RecoveredError(TooOldError):
    """The generation for which a request was made has ended."""


class HandledError(Error):
    """Another run has handled the notification that this one was for. It never reaches the user."""


_CAUSES: dict[int, type[Error]] = {REFUSED: RefusedError, HANDLED: HandledError}


def _because(error: Error, reason: str | None) -> Error:
    error.reason = reason or None
    return error


def failure(response: Message) -> Error:
    kind = _CAUSES.get(response.coordinated.cause) or _ERRORS.get(response.code, RefusedError)
    error = kind(response.detail or response.Code.Name(response.code))
    return _because(error, response.reason)


def _renews(request: Message) -> bool:
    """Whether it keeps an open snapshot, turns, a worker's tickets, or its place in the crew."""
    return bool(
        request.timestamps.oldest_open
        or request.coordinate.HasField("renew")
        or request.take_work.holding
        or request.HasField("enlist")
    )


def _queues(request: Message) -> bool:
    return bool(request.coordinate.read.turns or request.coordinate.HasField("ask_room"))


def _pause(failures: int) -> float:
    return random.random() * (1 << min(failures, 8)) / 1000


async def back_off(failures: int) -> None:
    await asyncio.sleep(_pause(failures))


class Doubt:
    """Whether some copy of a commit may have been acted on without an answer."""

    raised = False


class Cluster:
    """Sends everything to one node, and moves on to the next when that fails."""

    def __init__(
        self, addresses: list[str], tls: Path | None, timeout: float, link: str = "", tag: bytes = b""
    ) -> None:
        for address in addresses + ([link] if link else []):
            split_address(address)
        self.timeout = timeout
        self.on_slow: OnSlow | None = None
        #: The cluster's id, which each recovery changes. 0 until a node has answered.
        self.generation = 0
        #: How many the file had at least, by the last frame that said so.
        self.buckets = 1
        self.level = 0
        self.zstd = False
        self.earlier_generations: set[int] = set()
        #: Of the timestamps that the store was issued: the lowest of this generation, the highest of all, and the
        #: highest from earlier generations, whose oracle may have been ahead of this one's.
        self._lowest_issued = math.inf
        self._highest_issued = self._highest_ended = 0
        self.open_snapshots = OpenSnapshots()
        self._names = Names()
        self._seeds = addresses
        #: The nodes' own addresses. Any other may stand for any node.
        self._nodes: set[str] = set()
        self._addresses = random.sample(addresses, len(addresses))
        self._in_use = self._addresses[0]
        self._tls_folder = tls
        self._tls = load_tls(tls) if tls else None
        self._tag = tag
        #: The certificate's, which nodes put in place of the one in the tag.
        self.certified_name = (tls and client_name(own_subject(tls))) or ""
        self._connections: dict[str, Connection] = {}
        #: For what must not wait, beside those that are crowded.
        self._aside: dict[str, Connection] = {}
        self._aside_doubted_until = 0.0
        self._agent = Agent(link, tls) if link else None
        self._linked: dict[str, LinkedConnection] = {}
        self._tasks: set[asyncio.Task[None]] = set()
        self._loop: asyncio.AbstractEventLoop | None = None
        self.closed = False
        self.tables = Tables(self.ask)

    async def open(self) -> None:
        if self._loop is not None:
            return
        self._loop = asyncio.get_running_loop()
        self.spawn(self._tick())
        await self.find_nodes()
        self.spawn(self._keep_spread())
        self.spawn(self.open_snapshots.keep_reporting(self._report_oldest))

    async def close(self) -> None:
        self.closed = True
        # An observer's function may be the caller.
        others = self._tasks - {asyncio.current_task()}
        for task in others:
            task.cancel()
        self._close_connections("the store is closed")
        await asyncio.gather(*others, return_exceptions=True)

    def now(self) -> float:
        if self.closed or self._loop is not asyncio.get_running_loop():
            raise RuntimeError("the store is closed, was never awaited, or belongs to another event loop")
        return self._loop.time()

    def deadline(self) -> float:
        """Of a call that begins now."""
        return self.now() + self.timeout

    async def call(
        self,
        request: Message,
        generation: int | None,
        deadline: float | None = None,
        doubt: Doubt | None = None,
        timeline: Timeline | None = None,
    ) -> Message:
        """Gives a final answer, which may be a refusal. With a `generation`, only that one is asked."""
        now = self.now()
        # Unlike `now`, this still works once the store is closed, when a commit's doubt has yet to be noted.
        clock = asyncio.get_running_loop().time
        deadline = deadline or self.deadline()
        if now >= deadline:
            raise UnavailableError("timed out before the next request could be sent")
        patience = _PATIENCE_SECONDS + (request.ByteSize() / (1 << 20) if doubt else 0)
        failures = 0
        trouble = reason = ""
        explained = False
        mismatched = set()
        while True:
            if generation is not None and generation != self.generation:
                raise RecoveredError("the cluster has been recovered since this snapshot was taken")
            left = (deadline - now) * _COORDINATOR_SHARE
            # A coordinator that runs out of time rolls a commit back. So it gets all of it, and a copy goes to another.
            allowed = left if doubt else min(left, patience)
            if request.HasField("coordinate"):
                request.client = self._tag
                request.coordinate.timeout_millis = min(int(allowed * 1000) + 1, _LONGEST_MILLIS)
            connection, asked_of = self._way_for(request), self.generation
            answer = connection.ask(request, self.generation, deadline, patience, impatient=doubt is not None)
            response = await (self._await_turns(answer, request, connection) if request.coordinate.read.turns else answer)
            if timeline:
                timeline.asked(request, connection.address, clock() - now, response)
            if doubt and not doubt.raised and response is not None and response.coordinated.copy_too_old:
                # No other copy can have arrived.
                response.code = TOO_OLD
            if response is not None and response.code in _FINAL:
                self._note_issued(asked_of or self.generation, request, response)
                return response
            if doubt and (connection.may_have_sent if response is None else response.code == UNDECIDED):
                doubt.raised = True
            if response is not None:
                # The last tries may be too short for the node to learn what is wrong.
                explains = not response.detail.endswith(_UNEXPLAINED)
                if explains or not explained:
                    trouble = f"{connection.address}: {response.detail or response.Code.Name(response.code)}"
                    reason, explained = response.reason, explains
            elif not explained and (connection.closed or not trouble):
                # A node's own explanation says more than a broken connection does.
                trouble = f"{connection.address}: {connection.trouble}"
            if connection.mismatched:
                mismatched.add(connection.address)
                if not self.generation and mismatched.issuperset(self._addresses):
                    raise RefusedError(f"{connection.address}: {connection.trouble}")
            if self.closed:
                raise UnavailableError("the store was closed")
            if clock() - now >= patience * _COORDINATOR_SHARE:
                patience *= 1.5
            if response is not None and response.coordinated.start_delay_millis:
                delay = response.coordinated.start_delay_millis / 1000 * random.uniform(0.5, 1.5)
                await asyncio.sleep(min(delay, deadline - clock()))
                request.coordinate.waited_millis += int((clock() - now) * 1000)
            elif clock() - now < _HELD_SECONDS or not _queues(request):
                # One that has waited for a turn or for room would be out of the queue while it backed off.
                failures += 1
                if reason == "waiting" and not doubt:
                    # One of very many that wait for one thing gains nothing by asking often.
                    await asyncio.sleep(min(_CROWD_FACTOR * _pause(failures), deadline - clock()))
                else:
                    await back_off(failures)
            if self.closed or (now := clock()) >= deadline:
                raise _because(UnavailableError(f"timed out: {trouble}"), reason)

    async def _await_turns(
        self, answer: asyncio.Future[Message | None], read: Message, connection: Connection
    ) -> Message | None:
        """If the caller is cancelled, its place in the queue goes too. Only the node that was asked knows of that."""
        try:
            return await asyncio.shield(answer)
        except asyncio.CancelledError:
            order = {"release": {"turns": read.coordinate.read.turns}, "ticket": read.coordinate.ticket}

            def release() -> None:
                if not connection.closed:
                    connection.post(Request(coordinate=order), self.generation)

            def hear(late: asyncio.Future[Message | None]) -> None:
                # The turn was on its way, or the node is of a release that goes on waiting.
                if (response := late.result()) is not None and response.code == OK:
                    release()

            release()
            answer.add_done_callback(hear)
            raise

    async def ask(self, request: Message, deadline: float | None = None) -> Message:
        """For what belongs to no snapshot. Any answer but OK is raised."""
        response = await self.call(request, None, deadline)
        if response.code != OK:
            raise failure(response)
        return response

    async def ask_at(self, address: str, request: Message, deadline: float) -> Message | None:
        """Asks that node, once."""
        connection = self._way_to(address, request)
        return await connection.ask(request, self.generation, deadline, _PATIENCE_SECONDS, impatient=False)

    @property
    def addresses(self) -> Sequence[str]:
        return self._addresses

    async def commit(
        self, request: Message, handle: Handle, deadline: float, timeline: Timeline | None = None
    ) -> Message:
        """Gives an answer that is true of every copy that was sent. Any error but UnknownOutcomeError means no commit."""
        doubt = Doubt()
        now = self.now()
        try:
            share = now + (deadline - now) * _COMMIT_SHARE
            response = await self.call(request, handle.generation, share, doubt, timeline)
            if not doubt.raised or response.code in (OK, CONFLICT, ROLLED_BACK):
                return response
            cause = failure(response)
        except Error as e:
            if not doubt.raised:
                raise
            cause = e
        except MemoryError:
            cause = UnavailableError("this process ran out of memory")
        if not self.closed:
            with contextlib.suppress(Error, MemoryError):
                response = await self.outcome(handle, self.generation, deadline)
                if response.code in (OK, ROLLED_BACK):
                    if response.code == ROLLED_BACK and type(cause) is TooOldError:
                        response.code = TOO_OLD
                    response.detail, response.reason = str(cause), cause.reason or ""
                    return response
        unknown = UnknownOutcomeError(f"the transaction may have committed: {cause}", handle.text())
        raise _because(unknown, cause.reason) from cause

    async def outcome(self, handle: Handle, generation: int | None, deadline: float) -> Message:
        question = {
            "primary": {"encoded": handle.encoded_primary},
            "commit_above": handle.commit_above,
            "generation": handle.generation,
        }
        request = Request(timestamp=handle.start, coordinate={"outcome": question})
        return await self.call(request, generation, deadline)

    def post(self, request: Message) -> None:
        """For advice that may be lost."""
        if not self.closed:
            self._way_for(request).post(request, self.generation)

    def _chosen(self) -> str:
        """The first address about which a name server has answered, or need not."""
        first = self._addresses[0]
        if first in self._connections and self._connections[first].is_resolved:
            return first
        for index, address in enumerate(self._addresses):
            host = split_address(address)[0]
            if self._names.has_answer(host):
                return address
            if index < _NAMES_AHEAD:
                self._names.begin(host)
        return first

    def _way_for(self, request: Message) -> Connection:
        self._in_use = self._chosen()
        return self._way_to(self._in_use, request)

    def _way_to(self, address: str, request: Message) -> Connection:
        """If a renewal would wait there behind a slow transfer, this also sends a copy round it."""
        way = self._usual_way_to(address, request)
        if way.is_crowded and request.coordinate.HasField("outcome") and self.now() >= self._aside_doubted_until:
            # The transfer may be the very commit that has run out of time.
            return self._connection_among(self._aside, address, self._doubt_aside)
        if way.is_crowded and _renews(request):
            aside = self._connection_among(self._aside, address, self._doubt_aside)
            aside.ask(copy.copy(request), self.generation, self.now() + _ASIDE_SECONDS, _ASIDE_SECONDS, impatient=False)
        return way

    def _usual_way_to(self, address: str, request: Message) -> Connection:
        # An address may lead the agent to another cluster, which would serve a frame that names none.
        if self._agent and self.generation and request.ByteSize() <= LINKED_BYTES:
            linked = self._through(self._agent, address)
            if linked and (linked.opened or not self._agent.doubted):
                return linked
        return self._connection(address)

    def _through(self, agent: Agent, address: str) -> LinkedConnection | None:
        linked = self._linked.get(address)
        if linked is None or linked.closed:
            if self.now() < agent.retry_at:
                return None
            linked = LinkedConnection(agent, address, self._names, self._believe_agent, self._leave_if_failed)
            self._linked[address] = linked
        return linked

    def _connection(self, address: str) -> Connection:
        return self._connection_among(self._connections, address, self._leave_if_failed)

    def _connection_among(
        self, connections: dict[str, Connection], address: str, answered: Callable[[str, Message | None], None]
    ) -> Connection:
        connection = connections.get(address)
        if connection is None or connection.closed:
            if self._tls_folder:
                # Renewed files count from the next connection on, once they are all there.
                with contextlib.suppress(ValueError):
                    self._tls = load_tls(self._tls_folder)
            connection = Connection(address, self._tls, self._names, self._believe, answered)
            connections[address] = connection
        return connection

    def _doubt_aside(self, _: str, response: Message | None) -> None:
        """A node may have no room for a second connection, and serve the first all the same."""
        if response is None or response.reason == "connections":
            self._aside_doubted_until = self.now() + _ASIDE_SECONDS

    def _leave_if_failed(self, address: str, response: Message | None) -> None:
        served = response is not None and (response.code in _FINAL or response.coordinated.start_delay_millis)
        if not served and address in self._addresses and address in (self._addresses[0], self._in_use):
            self._addresses.remove(address)
            self._addresses.append(address)

    def _note_issued(self, generation: int, request: Message, response: Message) -> None:
        """Every answer passes here, so that the store knows of each timestamp that its caller can come by."""
        timestamp = response.timestamp
        if not timestamp or response.code != OK or not request.HasField("coordinate"):
            return
        if generation != self.generation:
            self._highest_ended = max(self._highest_ended, timestamp)
        elif not request.timestamp:
            # Only a new start is surely of this generation. An outcome may be an earlier one's.
            self._lowest_issued = min(self._lowest_issued, timestamp)
        self._highest_issued = max(self._highest_issued, timestamp)

    def may_be_given_up(self, timestamp: int) -> bool:
        """Nodes that a recovery gave up go on issuing the same timestamps as the cluster, for other data."""
        return bool(self.earlier_generations) and (timestamp < self._lowest_issued or timestamp <= self._highest_ended)

    def _believe(self, frame: Message) -> bool:
        if believed := self._is_of_this_history(frame):
            self.buckets = frame.buckets or self.buckets
            self.level = max(self.level, frame.cluster_level)
            if frame.table_version:
                self.zstd = frame.zstd
        return believed

    def _believe_agent(self, frame: Message) -> bool:
        """A generation is learned of only directly. What a node's sockets answer by themselves names none."""
        if frame.cluster:
            return frame.cluster == self.generation and self._believe(frame)
        return all(response.code != response.NOT_INITIALIZED for response in frame.responses)

    def _is_of_this_history(self, frame: Message) -> bool:
        if frame.cluster in (self.generation, 0):
            return True
        earlier = {generation.parent for generation in frame.lineage.generations}
        if self.generation:
            if self.generation not in earlier:
                return False
            # No request of the old generation may share a frame with one of the new.
            self._close_connections("the cluster has been recovered")
            self.open_snapshots.clear()
            self._lowest_issued, self._highest_ended = math.inf, self._highest_issued
        self.generation, self.earlier_generations = frame.cluster, earlier
        return True

    def _close_connections(self, trouble: str) -> None:
        for connection in self._all_connections():
            connection.close(trouble)

    def _all_connections(self) -> list[Connection]:
        return [*self._connections.values(), *self._aside.values(), *self._linked.values()]

    def new_timeline(self) -> Timeline | None:
        return self.on_slow and Timeline(self.on_slow, self.soon)

    def soon(self, action: Callable[[], object]) -> None:
        """From any thread: runs it on the event loop, unless the store has closed by then."""
        if self._loop:
            with contextlib.suppress(RuntimeError):
                self._loop.call_soon_threadsafe(lambda: self.closed or action())

    def spawn(self, work: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """It is cancelled when the store closes. It begins only after its caller's step, whatever the loop's factory."""
        task = asyncio.Task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def _tick(self) -> None:
        while True:
            await asyncio.sleep(TICK_SECONDS)
            # Every deadline depends on the next tick.
            with contextlib.suppress(MemoryError):
                self._connections = {address: c for address, c in self._connections.items() if not c.closed}
                self._aside = {address: c for address, c in self._aside.items() if not c.closed}
                self._linked = {address: c for address, c in self._linked.items() if not c.closed}
                linked = self._linked.get(self._in_use)
                wanted = (linked, None if linked and linked.opened else self._connections.get(self._in_use))
                for connection in self._all_connections():
                    if connection.address in self._nodes and connection.is_answering:
                        connection.confirm(self.generation, self.timeout)
                    connection.tick(self.generation, wanted=connection in wanted)

    async def find_nodes(self, deadline: float | None = None) -> None:
        """Learns the nodes and picks one at random, so that clients with the same addresses load all alike."""
        response = await self.call(Request(coordinate={"nodes": {}}), None, deadline)
        if response.code != OK:
            raise failure(response)
        nodes = list(response.coordinated.nodes)
        self._nodes = set(nodes)
        random.shuffle(nodes)
        self._addresses = nodes + [seed for seed in self._seeds if seed not in nodes]

    async def _keep_spread(self) -> None:
        while True:
            await asyncio.sleep(_SPREAD_SECONDS * random.uniform(0.5, 1.5))
            with contextlib.suppress(Exception):
                await self.find_nodes()

    async def report_open(self, timestamp: int, generation: int, deadline: float) -> Message:
        response = await self.call(Request(timestamps={"oldest_open": timestamp}), generation, deadline)
        self.open_snapshots.fence = response.fence
        return response

    async def _report_oldest(self, timestamp: int) -> None:
        await self.report_open(timestamp, self.generation, self.now() + REPORT_SECONDS)
