# A mend drops versions that a hold keeps

**Group.** Memory or size had no bound.

**Found by** a model tester, on three real nodes.

**How it showed.** A value of 1 MB was under a hold, and was rewritten 14 times. One bit flipped in its newest version on the leader, which then said that no replica had the held one. Two moves copied that hole, after which it was true.

**Cause.** A key's history had to fit a third of a frame, so the donor left the oldest versions out. Asked for those, sound donors said `DAMAGED`. The leader took that for a loss, which lifts every guard on the last copy.

**Fix.** A history travels in [parts](../mends-of-any-size.md), and nothing is left out. Only a donor's own hole makes it say `DAMAGED`, and it names that hole's end. A donor of 0.5.0 names none, and its word counts as no answer.

**Test.** `LargeMendsTest.aLongHistoryIsMendedWholeAlsoBesideADeadNode` and `theWordOfTheLastReleaseMakesNoKeyLost`.

**Cost.** The newest value is readable only once the whole history has arrived. While a bucket has a replica on 0.5.0, a key that is really lost counts as `mending`, and the bucket sends no copy.
