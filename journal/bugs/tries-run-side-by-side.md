# One node ran several tries of a job at once

**Group.** Late, repeated or concurrent work.

**Found by** a model, in a [check of continuous backup](../continuous-backup-check.md).

**How it showed.** After a recovery that left one storage node, `--every 5s` gave three points in each 5 s until it was stopped. All were whole.

**Cause.** A node starts a carrier for each number of a try, and may start a failed one again from an old table. A carrier asked only whether its node still had the job, which holds if the next try falls to the same node. Restores share that code.

**Fix.** A carrier also ends once the number of tries has changed.

**Test.** `CarrierTest` has the rule, and failed without the fix. No test has the race. The same drill, run once more, gave one point in each 5 s.
