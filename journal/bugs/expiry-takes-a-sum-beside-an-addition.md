# An expiry rule took a counter's sum, and left its newest addition

**Group.** A rule missed a path or another feature.

**Found by** a tester, which was a model, with 300 counters that got additions at about their rule's age.

**How it showed.** A counter showed 18 after an addition, and then 12. That followed 8 of 2,325 additions of a 0.7.0 client, and none of 2,385 of a newer one.

**Cause.** Releases up to 0.7.0 fold a counter into its empty column. A step took a row with only that column for a plain one, and did not check at its commit that the row had got no addition since its start.

**Fix.** The step checks such a row as it does any idle counter.

**Test.** `ExpiringCountersTest.anAdditionThatComesDuringTheStepSavesAFoldedSum`.

**Cost.** One read check at the commit for each expiring row that has only the empty column. It was not timed.
