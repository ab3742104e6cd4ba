# A source that was once recovered refused the snapshot that `promote` printed

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** The first step of the way back asked for a cursor that nothing printed.

**Cause.** `promote` printed a bare timestamp, and a recovered cluster can't tell whose history that is in.

**Fix.** A promoted standby's status gives its snapshot as the source's cursor.

**Test.** `StandbyTest` checks what `promote` prints.

**Cost.** `StandbyStatus` has more components.
