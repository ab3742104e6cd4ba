# A former member on 0.3.0 revives its group (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A node died during an upgrade and was removed. Later it returned on 0.3.0, with an old copy of a second node and an empty folder at a third one's address. They gave a stale read and took writes.

**Cause.** An emptied voter whose table is not confirmed still votes, and only says so in a field that 0.3.0 ignores.

**Fix.** None has been tried, for lack of time. It could withhold its vote from such senders.

**Test.** `known-issues/old-disks/old-release-revives-former-group.sh`, expected to fail.

**Cost.** None.
