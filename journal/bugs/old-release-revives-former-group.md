# A former member on 0.3.0 revived its group

**Group.** Two releases met.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A node died during an upgrade and was removed. Later it returned on 0.3.0, with an old copy of a second node and an empty folder at a third one's address. They gave a stale read and took writes.

**Cause.** An emptied voter whose table was not confirmed still voted, and only said so in a field that 0.3.0 ignores. An emptied voter on 0.3.0 does not set that field either.

**Fix.** While its table is below feature level 4, an emptied replica grants no vote, confirms no round, and acknowledges only entries that it knows to be committed.
That is enough to be refilled and proven. A candidate or leader with such a table counts no emptied voter. From level 4 on, older nodes are ignored anyway.
If both the candidate and the emptied node run 0.3.0, no new code takes part in the decision. The manual says so.

**Test.** `FormerMembersFaultsTest.formerVotersServeNothingThoughTheConditionIsIgnored`, which strips the field from all frames. Both cases failed without the fix.

**Cost.** During an upgrade, a group of three with one emptied and one restarted voter waits for `node trust` also if its leader runs 0.3.0.
