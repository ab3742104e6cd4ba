# Small commits grow the log beyond its bound

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** Rewriting four tiny keys grew the log to 163 MiB, where 64 were promised, and puts stayed refused.

**Cause.** Checkpoints counted 64 bytes beyond each batch, which the file pads to 4 KiB. As much again was kept as spare segments.

**Fix.** A checkpoint is also due by the padded bytes. A full disk takes one for each 32nd of its reserve, and keeps no spare segments.

**Test.** `ReserveTest.smallCommitsDoNotGrowTheLogBeyondItsBound`, whose log passed the bound without the fix. The tester's script left 38 MiB after 34,905 commits. The two rules for a full disk have no test of their own.

**Cost.** More checkpoints under small commits and on a full disk. Not measured.
