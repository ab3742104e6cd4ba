# Cancelled and dead Python callers kept getting turns

**Group.** A deadline was missing or wrong.

A model tester of 0.7.0 ran twelve tasks on one key, each under `asyncio.timeout(1)`. After another worker died, none committed again. And a killed worker with 150 queued transactions blocked the next writer for 8 s.

A coordinator waited for a turn for as long as the step's timeout, which the client raised by half each time. A release only made the leader send the waiting request back, and the coordinator queued again. It never heard that a connection had closed. Each such turn then went unused for a second.

A release now ends the read that waits with its ticket, and so does a closed connection. A step stays in its first queue for a second at most, which covers a machine that is lost. Python sends its release to the node that it asked, and gives back a turn that comes late.
`WaitingTest.theNextWriterDoesNotWaitForThoseThatHaveGone` and `test_waiting.py` failed before. On real processes the next writer waited 1.1 s, for the one turn that the dead worker held.

Each waiting Python transaction now asks again once a second, as Java's do. See [the design](../waiting.md).
