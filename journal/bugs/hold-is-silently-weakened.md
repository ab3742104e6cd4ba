# Creating a hold again made it drop its values

**Group.** Two cases were taken for one.

**Found by** a model tester, by reading, and then shown by a test. `hold create NAME --at TS --deletions-only` turned a full hold of that name and timestamp into one that keeps no values, so a rewind to it became impossible.

**Cause.** The same name and timestamp were taken for a renewal, whatever the kind.

**Fix.** The command refuses it. Java's `keepDeletions` is documented to change the kind, and still does.

**Test.** `BackupTest`, which failed without the fix. It costs one more request.
