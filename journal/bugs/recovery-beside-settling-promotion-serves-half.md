# A recovery soon after a promotion served half a transaction

**Group.** Two cases were taken for one.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A promoted standby lost a majority while it was still making its notifications pending. After the recovery, two rows whose sum was always 100 showed 100 and 40, and `recover` said that no key was in doubt.

**Cause.** A standby takes no commits, so its recovery records no rule for torn transactions. It was known by its running job. But that job runs on after the buckets have opened, and a bucket without a majority keeps it from ending.

**Fix.** The rule is left out only until the buckets open (`StandbyPlans.isUnopened`). The other users of the running job keep versions, choose a slower path or report, which is right until its end.

**Test.** `EarlyPromotionTest.aRecoveryWhileThePromotionSettlesRefusesHalfATransaction`, which failed without the fix.

**Cost.** Such a recovery reads all keys once, like any other.
