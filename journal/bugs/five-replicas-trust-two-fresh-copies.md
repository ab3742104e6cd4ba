# Two fresh copies of five replicas lost a commit

**Group.** A quorum was miscounted.

**Found by** a model, reading the fix of [the control group's quorum](control-group-trusts-two-old-copies.md), which had left buckets out and weakened the promise. Another model showed and fixed it. It is in 0.7.0.

**How it showed.** With `--replicas 5`, two followers stop, two other disks are copied, a row is rewritten, and the power fails at once. The two copies start beside the two that lag, and the row reads its old value. The manual excepted only fresh copies of a majority.

**Cause.** Four restarted votes of five bear one old disk. The control group detects more, but has no record of a disk's last two seconds.

**Fix.** Buckets have [the control group's rule](../old-minority.md): a proven majority, or all votes. With more than three replicas, their fifth voter shares a vote on its way in and out.

**Test.** `OldMinorityTest.norDoTwoFreshCopiesOfFiveReplicas`.

**Cost.** With five replicas or more, while one is down or empty and not yet replaced, two that restart together stop the bucket until that one is back, or an operator runs `node trust --all`. A move with four replicas takes up to two more entries. Three replicas pay nothing.
