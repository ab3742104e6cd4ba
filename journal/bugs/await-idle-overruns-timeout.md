# `awaitIdle` overran its timeout

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With two of three nodes down, `awaitIdle` with 2 s threw after 30 s.

**Cause.** Its calls had the store's timeout.

**Fix.** They have the time that is left, but at least a second, so that a timeout of zero still finds an idle cluster. The Python client has no such call.

**Test.** `AwaitIdleTest` timed out without the fix. In the tester's script, it now throws after 2.03 s.

**Cost.** None.
