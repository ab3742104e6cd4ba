# A `delete` was done though no node could hear of it

**Group.** A record was missing or forgotten.

**Found by** a model, by reading. It was a known issue.

**How it showed.** In the simulator: no table reached the nodes for 2 s, and the `delete` returned. The control group and a bucket were then lost, and the keys came back.

**Cause.** The [wait for the nodes](deletion-done-before-nodes-hear.md) held up all orders about jobs, so it had a bound.

**Fix.** [The deletion itself waits](../deletes-that-stay.md#an-end-that-outlasts-the-control-group), without one.

**Test.** `LostSweepsFaultsTest.soDoesOneWhoseEndCouldReachNoOtherNode` and its next two neighbours, which fail without the fix. The plant is `deletion-done-unheard`.

**Cost.** One more change of the table. A deletion that ends just as a node dies waits until that counts as down.

**Not covered.** The loss of every node that was up, and a control leader of 0.4.0 during an upgrade.
