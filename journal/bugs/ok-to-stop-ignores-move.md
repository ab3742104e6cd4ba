# `node ok-to-stop` overlooked a move

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on 0.3.0.

**How it showed.** It approved two nodes while a bucket was being copied from one to the other. The move ended, and stopping both took its majority.

**Cause.** Only today's voters were counted.

**Fix.** Each stopping node in a move's target counts against the margin, since it may become a voter at any moment.

**Test.** `DiagnosisTest.bothEndsOfAMoveMayNotStopTogether` failed without the fix. The script now exits 0.

**Cost.** Some pairs are refused until a move has ended.
