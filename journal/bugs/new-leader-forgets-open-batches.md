# A new control leader forgot a feed's open batches

**Group.** A record was missing or forgotten.

**Found by** a model tester, on a real node. A reader fell silent, a spare copied a newer value, and the node restarted. After 23 s the reader wrote its older value and was killed. The feed never gave the key again. A restart before the takeover did the same.

**Cause.** [Open batches](../lost-batches.md) were only in the leader's memory, and a silent reader sends no renewal to tell the next.

**Fix.** The table has one timestamp for each feed, at or below the snapshots of all its unclosed batches. A batch is granted only once that is durable. A new leader goes back to it after 70 s.

**Tests.** In `FeedFaultsTest`, `aLostBatchOutlastsTheControlGroupsLeaders` and `soDoesOneThatWasOnlyJustOpened`.

**Cost.** After a change of that leader, a feed that was being read repeats the changes since its oldest open batch began, in all parts. A batch that finds no such timestamp waits for one change of the table. A feed that is being read changes the table up to twice more in 10 s.
