# A rewind that brought back no key made a recovery forget a rule

**Group.** Two cases were taken for one.

**Found by** a tester, which is a model, on real processes. 0.5.0 has it too.

**How it showed.** A rule took 2,000 keys, and a rewind changed none. A recovery brought back 495, and its report did not name the lost deletions.

**Cause.** [As in a refill](rewind-cancels-deletions-in-refill.md).

**Fix.** A rewind that changed nothing is ignored. Of any other, only the lost replicas knew which keys it brought back, and to delete those would lose them. So its prefixes are still spared, and the report now names each sweep whose keys may be back.

**Test.** `RevivedKeysFaultsTest.norDoesARewindThatChangedNothingExcuseExpiredKeys`, `DeletionsTest.itNamesADeletionThatItDoesNotRepeatBecauseOfARewind`.

**Cost.** `RecoveryPlan.rewound`.
