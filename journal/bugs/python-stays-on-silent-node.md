# Python kept to a silent node

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on 0.3.0.

**How it showed.** A service that cancelled its calls after 1 s kept reconnecting to a paused node for up to 90 s.

**Cause.** Only a call that was still waiting moved on to the next node. The same held for a node that answers, late, that it cannot serve.

**Fix.** The connection reports how every request ended, waited for or not, and the store moves on from that.

**Test.** `python/tests/test_hangs.py`, `test_a_store_leaves_a_failing_node_though_no_call_waits_for_that`. Both cases failed without the fix. The
script now exits 0.

**Cost.** None.
