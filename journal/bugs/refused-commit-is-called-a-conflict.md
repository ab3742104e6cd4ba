# A commit that a coordinator had refused was called a conflict

**Group.** Two cases were taken for one.

A model tester of 0.7.0 wrote to a dropped table from Java, through a coordinator. A quarter of those commits threw `ConflictException`, and named a key that nobody else had written.

The coordinator had rolled back, and said why. The client took that for no clear answer, and ran a copy of its own, whose primary met the first copy's rollback.

A rollback with the cause `REFUSED` is now final, and throws `RefusedException`, as in Python. `RefusedCommitTest` shows it. It saves a round of prewrites.
