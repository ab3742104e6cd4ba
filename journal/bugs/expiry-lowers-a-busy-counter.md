# An expiry rule lowered a counter that was in use

**Group.** A rule missed a path or another feature.

**Found by** reasoning, and shown by a model tester. Under a rule of 5 s, 100 additions at five a second summed to 28.

**Cause.** Each addition is a column, and a rule judged each column by its own age.

**Fix.** A step that meets such a column lists its row. A counter's goes in one transaction, once all its columns are due, and an addition meanwhile makes that fail. A recovery no longer takes old additions for expired. [The design](../recipe-lookalikes.md#counters).

**Tests.** `ExpiringCountersTest`, and `RecipeKeysTest.aRecoveryDoesNotTakeACountersOlderAdditionsForExpired`.

**Cost.** One listing without values for each row whose due keys have the empty column or an addition's, and two for a counter. Its time was not measured.
