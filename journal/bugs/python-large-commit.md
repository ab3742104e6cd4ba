# A Python commit of 28 MiB never got through

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** As [a commit of over 24 MiB](python-commit-over-24-mib.md), which is the same bug.

**Cause.** The same.

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
