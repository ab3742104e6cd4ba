# Two runs of the manual's pipe from a feed left an older value

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, by reasoning, and then shown on two real clusters. The first run's `import` was late. A second run copied a newer value and acknowledged it. The first then wrote its older value and failed, so it never acknowledged, and the feed did not go back.

**Cause.** The recipe broke the rule that a batch is applied before it is closed. `changes` must end for `import` to see the end of its input, so it [can't keep the rows](../lost-batches.md#pipes) until that is done.

**Fix.** The recipe takes a file lock. That keeps apart only runs on one machine. `--follow --ack` and the libraries need none.

**Test.** None in the repository. The same order of events left "old" without the lock, and "new" with it.

**Cost.** None.
