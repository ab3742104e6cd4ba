# A printed command means another prefix to a shell

**Group.** Input was misread or not checked.

**Found by** a model tester, on the fix, before any release had it.

**How it showed.** The report printed a rule on `content$old` in double quotes. Pasted into a shell it became one on `content`, and deleted 1,000
other keys.

**Cause.** `Sweep.Task.toString` was written for display, and escaped nothing.

**Fix.** A name or prefix with anything that a shell would expand, or that is not printable UTF-8, is written as `$'\xNN...'`.

**Test.** `SweepTextTest` has Bash read the printed command. Without the fix all six cases failed.

**Cost.** None.
