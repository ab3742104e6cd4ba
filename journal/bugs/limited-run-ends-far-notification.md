# A limited run took the notification of another team's addition far back in a queue

**Group.** A rule missed a path or another feature.

**Found by** a model, as a gap in [its own fix](team-deletes-others-additions.md).

**How it showed.** One notification covered 45,000 records of one team, and then one of another. The first team's run with an empty function committed, and the other's addition was left without a notification.

**Cause.** The leader's check of a run ended after 8 MiB or 40,000 records, and then let it pass.

**Fix.** It reads them all, a page at a time, so that other reads get their turns.

To refuse such a run lost, on paper: a team could never fold its own long queue. To let it commit but keep its notification would be cheaper, but takes a new log command.

**Test.** `LimitedClientsTest.norDoesItEndOneThatIsBehindManyOfItsOwn` failed without the fix.

**Cost.** For limited certificates only: each fold reads all the records of its notification, so the work grows with the square of their number. A notification has one second's additions, or a whole queue after a rewind or a new definition.
It was not timed. A worker with all rights skips the check.
