# A commit that left the short way forgot its decision

**Group.** Late, repeated or concurrent work.

A model tester found this by comparing the short coordinator with the general one, line by line.

If a short commit's decision got anything but OK, the general coordinator began again with the prewrites, "as one more copy". That is safe for the store.
But the client had sent one copy, and the answer spoke only of the second:

- If the first had committed, the second's prewrite was too old, and the primary did not answer, the answer said `copy_too_old`. The Python client then raises "too old" for a transaction that has committed, against P1.
- Prewrites need room, and decisions don't. On full disks a commit whose decision was lost kept its locks, and renewed them, until its timeout.
- A commit that an operator had aborted blamed a conflict on its primary key.

The general coordinator now goes on with the decision that was sent.

The short one also counted only a request's keys and values, and kept all of it. It now counts the whole request, as the general one does.

`HandOverFaultsTest` runs each case through both.
