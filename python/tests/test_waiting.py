"""A caller that stops waiting leaves its queue, and one that times out hears why."""

import asyncio

import pytest
from test_hangs import PATIENCE, FakeNode, until

import lhstore
import lhstore.aio
from lhstore._schema import CONFLICT, Frame, Response


class BusyKeyNode(FakeNode):
    """Refuses every commit, and holds a read that asks for a turn until `grants` is set."""

    def __init__(self):
        self.queued = []
        self.released = []
        self.grants = False
        super().__init__()

    def _answer(self, frame):
        plain = Frame()
        for request in frame.requests:
            if request.coordinate.read.turns:
                self.queued.append(request)
            elif request.coordinate.HasField("release"):
                self.released.append(request.coordinate.ticket)
            else:
                plain.requests.append(request)
        while self.grants and self.queued:
            plain.requests.append(self.queued.pop())
        answer = super()._answer(plain)
        for request, response in zip(plain.requests, answer.responses, strict=True):
            if request.coordinate.HasField("commit"):
                response.code, response.coordinated.refused = CONFLICT, 0
        return answer


def test_a_cancelled_transaction_leaves_the_queue_at_the_node_that_it_asked_and_gives_a_late_turn_back():
    nodes = {node.address: node for node in (BusyKeyNode(), BusyKeyNode())}

    async def update(tx):
        await tx.get("hot")
        tx.put("hot", "", b"1")

    async def main():
        async with lhstore.aio.connect(",".join(nodes), timeout=PATIENCE) as store:
            waiter = asyncio.create_task(store.transact(update))
            await until(lambda: any(node.queued for node in nodes.values()))
            asked = next(node for node in nodes.values() if node.queued)
            ticket = asked.queued[0].coordinate.ticket
            # As after any other call has failed there.
            store._cluster._leave_if_failed(asked.address, None)
            waiter.cancel()
            await until(lambda: asked.released == [ticket])

            asked.grants = True
            await until(lambda: asked.released == [ticket, ticket])

    asyncio.run(main())


class ExplainsOnce(FakeNode):
    """As a coordinator does, whose later tries are too short to hear from the bucket."""

    def __init__(self):
        self.details = ["timed out: bucket 0 has no leader"]
        super().__init__()

    def _answer(self, frame):
        answer = super()._answer(frame)
        for request, response in zip(frame.requests, answer.responses, strict=True):
            if request.coordinate.read.keys:
                response.code = Response.RETRY
                response.detail = self.details.pop() if self.details else "timed out: no node answered"
        return answer


def test_a_timeout_gives_the_reason_that_a_node_gave_and_not_that_of_the_last_try():
    node = ExplainsOnce()
    # Nothing listens on the second.
    with lhstore.connect(f"{node.address},127.0.0.2:{node.port}", timeout=3) as store:
        with pytest.raises(lhstore.UnavailableError, match="bucket 0 has no leader"):
            store.transact(lambda tx: tx.get("row"))
        assert not node.details
