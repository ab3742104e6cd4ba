# A limited client's serializable transaction starves on a key that it may only read (open)

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. With `--read page: --write score:`, a transaction of 0.3 s failed after 60 tries.

**Cause.** A turn keeps writers away, so nodes give a mere reader none, and tell it that it has one.

**Tried, and undone.** Turns on all readable rows, for any certificate that may write something. The transaction then committed at its fourth try.
But such a certificate could stop the writers of rows that it may only read, and the right to read must change nothing. That is worse than the bug.

No commit can be sure of unchanged reads unless their writers wait, so the two rules exclude each other. It would take a right of its own, which the rows' owner grants.

**Test.** `known-issues/leads/limited-reader-starves.sh`, expected to fail.
