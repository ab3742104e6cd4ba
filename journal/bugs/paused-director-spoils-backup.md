# A paused director spoils a finished backup

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 0.3.0.

**How it showed.** A backup checked as whole. Then its first director woke from a pause, and the backup was damaged.

**Cause.** The director chose each file's name. On waking it asked about its parts again. The workers had forgotten them, ran them anew, and replaced files that
the second director had adopted. The notifications came in another order by then.

**Fix.** The worker picks a new name at each run, and reports it. A late run can only add a file that nothing lists.

**Test.** `LateBackupWorkTest.anOrderThatIsCarriedOutAgainReplacesNoFile`: without the fix the backup no longer matched `SHA256SUMS`.

**Cost.** None. A worker of 0.3.0 still writes under the name that it is given.
