# The manual's way to finish a restore could take another point

**Group.** A report or advice was wrong.

**Found by** a tester, which is a model, on real processes.

**How it showed.** `restore --to` was interrupted before the cluster had recorded it. Run again without `--to`, as the manual said, it restored the newest point.

**Cause.** The advice. No record of the first command exists then, so nothing can tell the second from one that wants the newest point.

**Fix.** The manual says to run the same command. If its `--to` names another point by then, as an age does, it is refused with the timestamp that joins.

**Test.** The tester's script, which follows the manual.

**Cost.** None.
