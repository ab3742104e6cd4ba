# During an upgrade, `status` missed a leader of 0.3.0 that could not commit

**Group.** A report or advice was wrong.

**Found by** a model tester of the fix in [old-release-revives-former-group](old-release-revives-former-group.md), which had brought it.

**How it showed.** Both upgraded followers restarted at once, one with an empty disk. The bucket answered nothing for over a minute, and `status` said that it was catching up. It took an `election-millis` of 2,000 or more.

**Cause.** The emptied replica answers, so the old leader never steps down, but it acknowledges nothing new. `status` gave the restart rule's advice only for groups without a leader.

**Fix.** Below feature level 4 it gives that advice for a led group too. The wait for `node trust` is the cost of the earlier fix.

**Test.** `DiagnosisTest.aLeaderOfAnOlderReleaseThatCannotCommitIsNotSaidToCatchUp`, which fails without the fix.

**Cost.** None.
