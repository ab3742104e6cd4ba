# A recovery dropped an acknowledged import, and listed nothing

**Group.** A rule missed a path or another feature.

**Found by** a model tester. Two disks of three were lost just after an import of 100 keys. The survivor had them all in its log, and none was left.

**Cause.** A page was its own decision and had no lock, so a recovery [could not safely apply it](recovery-revives-page.md), and had nothing to list.

**Fix, test and cost.** [Imports are transactions](import-undoes-later-commit.md), which a recovery settles or lists like any others. A page that a leader of 0.5.0 has logged is still left out.
