# Expired keys came back once their rule was dropped

**Group.** A record was missing or forgotten.

**Found by** a model, while making [deletions stay](../deletes-that-stay.md). Scripted tests then showed three cases.

**How it showed.** A rule took keys after a backup, and a bucket was lost. The keys were back for good if the rule had been dropped before the refill, or was dropped just after it. So they were in a survivor that had missed a dropped rule's work.

**Cause.** Only the rule's next pass took such keys again. Its record said where the present pass was, and not what earlier ones had done.

**Fix.** A rule records `expired_before`: the bound of its last whole pass. That is the same as a `delete` at that timestamp, so refills and recoveries treat it as one, with no mechanism of their own.

Nothing says which keys a pass had reached when it was dropped, since nodes work side by side. To leave them all out would lose keys that the drop was meant to save.
So a refill that has such a key is refused before anything changes, unless a rule in force takes it anyway. `--allow-deleted-keys` loads it. All keys that were due to a rule which 0.4.0 dropped count as such.

**Test.** In `LostSweepsFaultsTest`, `expiredKeysStayGoneThoughTheirRuleIsDropped` and `soTheyDoInASurvivorThatMissedTheDroppedRule`, which failed without the fix.
`UndatedBackupTest.aDatedOneIsRefusedIfARuleWasDroppedInTheMiddleOfAPass` has the refusal.

**Cost.** Observers no longer hear a second time of keys that a running rule's whole passes had taken, as they don't for a `delete` that has ended.

**Not covered.** In a survivor, the deletions of the last, unfinished pass are lost like any other writes of the period in doubt.
