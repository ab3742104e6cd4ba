# A recovery left half a transaction, and its report did not say so

**Found by** reading the design. A model tester showed it on real processes.

**How it showed.** A transfer of 40 committed while one replica was down, and the bucket's other two disks were lost. After the recovery the rows had 100 and 40. The report ended with "no transaction is left undecided".

**Cause.** The report was made from locks, and this transaction had none left.

**Fix.** The tear [has none](../beyond-any-fix.md#half-a-transaction). But the survivors know which keys were written in the time in doubt, and any half is among those.
So once all buckets serve, `recover` gives that time as two timestamps, says what it means, and lists those keys by commit. After a refill, the time begins at the backup.

| also weighed | why not |
|---|---|
| Rewind every bucket to the start of the doubt | It gives up all commits of sound buckets since, and needs history that is gone after a minute. |
| Keep the list in the table | It is as long as all the writes of the outage. |
| Read only the changes since that time | Rebuilt buckets refuse that, and so do sound ones after the retention time. |

The first version looked up each range's backup in the refill's record. That keeps only its first range once it has ended, so the list began at 0, which the test showed.

**Test.** `RecoverCommandTest.theReportNamesWhatIsLeftOfATransactionAndTheObserversThatMayRunAgain` failed without the list. `RecoveryFaultsTest.aTransactionThatTheSurvivorMissedIsWholeOrGone` is expected to fail.

**Cost.** The command reads up to a million keys, without their values.

**Not covered.** The list ends there, or at 100 keys, and says so. The manual shows how to get the rest. It lacks keys that were written again, and deletions that were cleaned up.
