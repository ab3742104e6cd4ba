"""Observers. The blocking calls are these, run on their store's event loop."""

import asyncio
import secrets
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Any

from lhstore._attempt import Attempt, Attempts
from lhstore._backlogs import ObserverStatus, Survey, covers, prefix_of, until
from lhstore._encoding import Key, Name, encode, names_of
from lhstore._errors import LimitError, RefusedError, UnavailableError
from lhstore._net._cluster import Cluster, failure
from lhstore._notices import checked_name
from lhstore._runs import DEADLINE_SECONDS, Function, Runs
from lhstore._schema import CONFLICT, OK, TOO_OLD, Message, Request
from lhstore._tables import In
from lhstore._times import Times
from lhstore.aio._transactions import Resource, Transaction

_PREFIX_BYTES = 256
#: Ends the name under which a recovery parks an observer's notifications. No other call here takes or shows such a name.
_PARKED = " (parked)"
#: So that even a timeout of zero finds that a cluster is idle.
_SHORTEST_SURVEY_SECONDS = 1.0


def _is_backfilling(job: Message) -> bool:
    task = job.sweep.task
    return bool(job.state == job.RUNNING and task.action == task.BACKFILL and not task.dry_run)


class Worker(Resource):
    """One call of `run`. Await it and close it later, or enter it with `async with`."""

    def __init__(self, observers: "Observers", runs: Runs) -> None:
        self._observers = observers
        self._runs = runs
        self._opened = False

    async def _open(self) -> None:
        if self._opened:
            return
        self._opened = True
        if self._runs.observer not in await self._observers.definitions():
            raise ValueError(f"no observer is named {self._runs.observer}: define it first")
        await self._runs.supply.start()

    async def close(self) -> None:
        """Gives back the work that has not begun, and waits for the runs in progress, until their deadlines."""
        await self._runs.supply.stop()


class Observers:
    """Functions that run after keys change. See `lhstore.Observers`."""

    def __init__(self, cluster: Cluster, attempts: Callable[[bool], Attempts]) -> None:
        self._cluster = cluster
        self._attempts = attempts

    async def define(
        self, name: str, column_prefix: Name | None = None, *, table: In = None, with_recipes: bool = False
    ) -> None:
        """From its return on, every write of a column with the prefix notifies it. Without one, only triggers do.

        It is notified only of the keys of that `table`, and is dropped with it.
        The keys of indexes, queues and combiners notify it only `with_recipes`, which an existing one can gain.
        To repeat a definition changes nothing, and needs no admin certificate.
        """
        wanted = Request(admin={"define_observer": {"name": checked_name(name)}}).admin.define_observer
        if (own := await self._cluster.tables.of(table)).id:
            wanted.table.id, wanted.table.name = own.id, own.name
        if column_prefix is not None:
            wanted.column_prefix = encode(column_prefix)
            wanted.with_recipes = with_recipes
        elif with_recipes:
            raise ValueError("with_recipes needs a column prefix, which may be empty")
        if len(wanted.column_prefix) > _PREFIX_BYTES:
            raise LimitError(f"a column prefix has {len(wanted.column_prefix)} bytes, and the limit is {_PREFIX_BYTES}")

        def stands(observers: Iterable[Message]) -> bool:
            return any(covers(defined, wanted) for defined in observers)

        try:
            # Even if it is defined: a drop whose outcome is unknown may still be on its way.
            await self._order(define_observer=wanted)
        except RefusedError:
            if not stands((await self._confirmed()).table.observers.observers):
                raise
        await self._await_buckets(
            stands,
            lambda survey: survey.is_in_force(wanted),
            f"not every bucket has learned of the observer {name}",
        )

    async def drop(self, name: str) -> None:
        """Removes the observer, if there is one, and its pending notifications."""
        await self._order(drop_observer=checked_name(name))
        await self._await_buckets(
            lambda defined: all(observer.name != name for observer in defined),
            lambda survey: name not in survey.names,
            f"not every bucket has dropped the observer {name}",
        )

    def run(
        self,
        name: str,
        function: Callable[[Transaction, str, str], Awaitable[object]],
        *,
        concurrency: int = 16,
        deadline: float = DEADLINE_SECONDS,
        serializable: bool = False,
    ) -> Worker:
        """As `lhstore.Observers.run`. Each run is a task, which is cancelled at its deadline."""
        if not callable(function):
            raise TypeError(f"an observer's function must be callable, not {type(function).__name__}")

        def call(attempt: Attempt, key: Key) -> Awaitable[object]:
            return function(Transaction(attempt), *names_of(key))

        return self._worker(name, call, concurrency, serializable, deadline=deadline)

    def _worker(self, name: str, function: Function, concurrency: int, serializable: bool, **options: Any) -> Worker:
        attempts = partial(self._attempts, serializable)
        return Worker(self, Runs(self._cluster, attempts, name, function, concurrency, **options))

    async def backlog(self, name: str) -> int:
        """How many notifications are pending, those being run included. It asks every bucket."""
        return (await self._counted()).backlog(name)

    async def await_idle(self, timeout: float) -> None:
        """Returns after a moment at which nothing was pending and no backfill ran, or raises `UnavailableError`."""
        cluster = self._cluster
        end = cluster.now() + max(0, timeout)

        def deadline() -> float:
            return min(max(end, cluster.now() + _SHORTEST_SURVEY_SECONDS), cluster.deadline())

        async def is_idle() -> bool:
            """A run may pass its work on to a bucket that has answered already. That would raise a count of runs."""
            first = await Survey.take(cluster, deadline())
            if not first.is_empty or any(map(_is_backfilling, (await self._confirmed(deadline())).table.jobs)):
                return False
            second = await Survey.take(cluster, deadline())
            return second.is_empty and first.runs == second.runs

        await until(cluster, end, "observers still have work: see `lhstore observers` and `lhstore sweeps`", is_idle)

    async def status(self) -> list[ObserverStatus]:
        """Every observer, in the order of their names. It asks every bucket."""
        survey = await self._counted()
        now = (await self._cluster.ask(Request(coordinate={"read": {}}))).timestamp
        times = Times(self._cluster)

        async def age(name: str) -> float:
            oldest = survey.oldest(name, now)
            return (await times.of(now) - await times.of(oldest)) / 1000 if oldest < now else 0.0

        return [survey.status(name, (await self._crew(name)).size, await age(name)) for name in survey.names]

    async def workers(self, name: str) -> int:
        """How many have been heard from in the last few seconds. A new control leader first has to listen that long."""
        deadline = self._cluster.deadline()
        while (crew := await self._crew(checked_name(name), deadline)).partial:
            await asyncio.sleep(0.2)
        return int(crew.size)

    async def definitions(self) -> dict[str, str | None]:
        """Each observer's column prefix, or None if only triggers notify it."""
        first_bucket = (await self._cluster.ask(Request(key=bytes(8), ask_backlog={}))).backlog
        defined = (part.definition for part in first_bucket.observers)
        return {observer.name: prefix_of(observer) for observer in defined if not observer.name.endswith(_PARKED)}

    async def _crew(self, name: str, deadline: float | None = None) -> Message:
        return (await self._cluster.ask(Request(enlist={"observer": name}), deadline)).crew

    async def _counted(self) -> Survey:
        """Buckets count anew after a split or a restore. In a file that keeps splitting, some always do."""
        cluster = self._cluster
        deadline = cluster.deadline()
        while (survey := await Survey.take(cluster, deadline)).estimated:
            if cluster.now() >= deadline - cluster.timeout / 2:
                break
            await asyncio.sleep(0.1)
        if survey.promoting:
            raise UnavailableError("the promotion has yet to count the notifications: see `lhstore standby status`")
        return survey

    async def _confirmed(self, deadline: float | None = None) -> Message:
        """The control group's table, without members and placements."""
        return await self._cluster.ask(
            Request(fetch_table={"since": 2**63 - 1, "page": 0, "confirmed": True}), deadline
        )

    async def _order(self, **action: Any) -> None:
        """It takes effect at most once, never after a later one about the same observer, nor after the timeout."""
        cluster, order_id = self._cluster, secrets.randbits(64) | 1
        deadline = cluster.deadline()
        while True:
            header = await self._confirmed(deadline)
            header.moment.millis += int((deadline - cluster.now()) * 1000)
            stamp = {"id": order_id, "seen": header.table.version, "until": header.moment}
            response = await cluster.call(Request(admin={**action, "stamp": stamp}), None, deadline)
            if response.code == OK:
                return
            if response.code != CONFLICT:
                raise UnavailableError(response.detail) if response.code == TOO_OLD else failure(response)

    async def _await_buckets(
        self, stands: Callable[[Message], bool], followed: Callable[[Survey], bool], complaint: str
    ) -> None:
        """Returns once every bucket follows the order, or another client's that has undone it."""
        cluster = self._cluster
        deadline = cluster.deadline()
        ordered = (await self._confirmed(deadline)).table.observers.version

        async def all_follow() -> bool:
            survey = await Survey.take(cluster, deadline)
            # A bucket with older definitions may look right, and still have the opposite order before it.
            return bool(survey.version >= ordered) and (
                followed(survey) or not stands((await self._confirmed(deadline)).table.observers.observers)
            )

        await until(cluster, deadline, complaint, all_follow)
