# A bucket missed the drop of an observer that was defined again

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With one client dropping and another defining, old notifications stayed in 38 of 39 rounds. `backup --at` an earlier snapshot had no observer, and `pending` listed 509 of 1,000.

**Cause.** A bucket logs only the newest set of definitions, and found drops by name.

**Fix.** From feature level 4, the set has each observer's *birth*: the version that defined it. A bucket whose own set is older than that applies a drop and a definition.

- To compare births for equality lost. A recovery of the control group can bring back an older one, or forget an observer that a worker then defines again, and nobody has dropped those backlogs.
  So an equal definition from a later generation keeps the backlog. The price: a bucket that misses a recovery, a drop and an equal definition all at once kept old notifications, until [a later fix](recovery-hides-drop.md).
- The births are beside the definitions, since older clients compare those.
- A snapshot in which buckets have different births for one name is [torn](snapshot-during-drop.md).
- `drop` returned as soon as the name was defined again. Now it waits for every bucket then too.
- A leader logs a redefinition before it takes a trigger for that name. Otherwise the new drop could clear the first keys of a backfill.

A redefinition that is ordered before an upgrade from 0.3.0 has finished has no birth, and behaves as in 0.3.0.

**Test.** In `ShelfFaultsTest`: `aBucketThatHearsOfADropAndARedefinitionAtOnceAppliesBoth`, `aSnapshotWithTwoObserversOfOneNameIsTornWhicheverAnswersFirst` and `aTriggerThatComesRightAfterARedefinitionIsForTheNewObserver`.
`RacingOrdersTest.aDropThatADefinitionFollowsReturnsOnlyOnceTheBacklogIsGone`. Each failed without its part of the fix. `PendingTest` has the rule for recoveries. The tester's two scripts pass.

**Cost.** Three new fields. While a bucket remembers the drop before a redefinition, a backup and `pending` ask every bucket about the observers. Not measured.
