# A removed node never learned of it, and traded frames with a peer without pause

**Group.** Work starved, or waited in a circle.

**Found by** simulator seed 7017518, at ee9e101f.

**How it showed.** A node that had been removed ran on with its old table. It and one peer sent each other 600 frames a second. A new client that reached it first timed out, while `status` showed a healthy cluster. No answer was wrong.

**Cause.** The peer had restarted since that node last heard it. So the node dropped the peer's frames, and asked whether its folder was an old copy. The peer answered every frame of a removed node with the notice of its removal, and nothing else, which drew the next question.

**Fix.** A node heeds that notice even from a peer that it doubts. An old copy's table is old, but a removal is for good.

**Test.** `PlannedChangesTest.aRemovedNodeStopsThoughAllOthersHaveRestartedSinceItHeardThem`, which failed without the fix. It needs no recovery, only restarts.
