# A slow transfer ended its client's open snapshots

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on real processes, in Java and Python.

**How it showed.** A client got or put 8 MiB over 4 Mbit/s, which took 18 s. Its open snapshots that were older than the retention time were then too old.

**Cause.** Their reports shared the connection. They queued behind a value on its way up, and a node reads nothing from a client that it owes over 4 MiB.
By the code, so it was with a worker's tickets and its place in the crew, with Python's turns, and, behind an answer, with Java's locks and turns.

**Fix.** They all use [a second connection](slow-link-rolls-back.md) while the first is crowded either way. Python sends a copy there once a transfer has lasted two ticks. Java sends the renewals
of locks and turns both ways. At first it only moved them, which lost them at a node that refused the connection. The others are parts of calls that want an answer, so it repeats that part once the call is 250 ms late.

Python also asks there for a commit's outcome. That question had waited behind the commit itself, which so ended as unknown.

Moving those calls themselves lost, by reasoning: nearly every request for timestamps carries a report, and would depend on a connection whose failures nobody hears of.

**Test.** Four cases of `LinksTest`, and `test_only_renewals_and_outcomes_go_round_a_slow_transfer`, failed without the fix. The tester's script, a get from Python, now passes, and so does the same from Java.

**Cost.** More clients have a second connection for a while, and it counts against `--max-connections`. Speed was not measured.
