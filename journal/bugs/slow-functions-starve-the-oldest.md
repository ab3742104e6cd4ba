# Of several slow functions on one key, the oldest starved

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on ab5d6cda.

**How it showed.** Three workers had functions of 3 s. The oldest ran 10 times and timed out, while the others committed.

**Cause.** A prewrite with any ticket passes during a turn. A younger one whose turn has expired commits inside the oldest's long turn,
which then ends.

**Fix.** Turns are [renewed](dead-worker-keeps-long-turn.md), and a prewrite with a younger ticket than the holder's is refused. An older one still passes,
so clients that don't renew can't refuse each other for ever.

**Test.** In `HotRowsTest`, `slowFunctionsOnOneKeyRunTwiceAndCommitInOrder` and `aTurnLastsWhileItsHolderRenewsItAndYieldsOnlyToAnOlderTicket` fail without the fix.

**Cost.** That of the renewals.
