# A recovery deleted live keys that 0.5.0 had refilled

**Group.** Two releases met.

**Found by** a tester, which is a model, on real processes. An earlier fix for 0.6.0 caused it, so no release had it.

**How it showed.** On 0.5.0, buckets were refilled, and a rule made a pass, deleted nothing and was dropped. After the upgrade, a recovery "repeated" the rule and deleted 491 of 1,000 keys. Its report called that `lhstore delete --row-prefix "k"`, which would take all keys if copied.

**Cause.** The recovery worked out from the rule's bound which refills its passes must have taken. That is true only of passes under 0.6.0: to 0.5.0, refilled keys are as old as the refill.

**Fix.** A whole pass records the refills that it took, and only those are taken again. A second refill from the same backup would have left out the same live keys, and is now refused.
A repetition keeps its rule's name, and the report and `sweeps` show it as `(what the rule old had expired)`.

**Test.** `DeletionsTest.itTakesRefilledKeysOnlyIfTheRuleHasRecordedThatItDid`, `KeysInDoubtTest.aRuleThatPassedOverAnEarlierRefillLeavesItsKeysInDoubt`.

**Cost.** `SweepPlan.expired_refills`: up to 41 timestamps for each refill, until the rule's bound passes them. A rule and a deletion with the same prefixes are now two repetitions.
