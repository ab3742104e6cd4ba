# A second forward stopped at a dropped table

**Group.** A rule missed a path or another feature.

**Found by** a model tester's random seeds, before the release.

**How it showed.** A dropped table's sweep stayed at one key for good, in a healthy cluster. The node that ran it had no replica of that key's bucket, and its first forward went to a follower.

**Cause.** A request's last forward is announced to the leader first, and the announcement has the form of a get for the same key. The leader refused it, as it does any get in a dropped table.
So nothing with such a key could take a second forward: no sweep, and no commit or rollback either.

**Fix.** An announcement is not checked against the tables. The request that follows it is. `TableFaultsTest.whatADroppedTableStillTakesMayBeForwardedTwice` shows it.
