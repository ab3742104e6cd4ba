# A second recovery served keys that the first had left in doubt

**Group.** A record was missing or forgotten.

**Found by** its author, a model, by reasoning. Another model showed it in the simulator, before any release.

**How it showed.** A bucket was rebuilt from a survivor that had missed an earlier recovery's marks. A torn deletion and an overwritten torn value were then served, and not listed.

**Cause.** The second search looks for those keys again, but the survivor's clean-up had removed the history that shows them.

**Fix.** If a survivor has missed the search for an unsettled rule, and clean-up has entered that rule's time, its whole range is in doubt as `stale`. Nothing is left that names the keys.

**Test.** `DoubtFaultsTest.aSurvivorThatHasMissedItsMarksAndCleanedUpTheirHistoryServesNoneOfThoseKeys` failed without it.
