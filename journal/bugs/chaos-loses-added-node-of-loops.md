# `chaos --loops` waited in vain for a node that it had added

**Group.** The test was wrong.

**How it showed.** A model tester ran `chaos --loops 2 --nodes 4`. At its first drain it failed with "stuck for 120 s without node 5 being up", on a cluster that was serving.

**Cause.** It took a node's number for its id. Every loop takes an id, so the fifth node had id 9, and id 5 was a loop of the first node.

**Fix.** It finds a node in `status` by its address, and gives orders by the id that it finds there.

**Test.** `ChaosTest.aNodeOfSeveralLoopsIsAddedAndAnotherDrained`.

**Cost.** None.

**Not covered.** `chaos` flips bits only in a node's first loop, and looks only there for a folder that was set aside.
