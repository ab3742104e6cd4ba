# A mend over a slow link never ends

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on three real nodes.

**How it showed.** Over 20 Mbit/s, a value of 8 MB with one flipped bit stayed unreadable. Each donor sent it about 20 times in two minutes.

**Cause.** Every answer had four election periods, and a later one was dropped.

**Fix.** An answer that comes too late doubles the patience with its sender. A dead node sends none, so it is passed over as soon as before. Doubling at each timeout would have let it hold up the others for ever longer.

**Test.** `LargeMendsTest.answersThatAlwaysTakeTenSecondsMendToo`. The script's value was readable after 12 s.

**Cost.** The first few answers over such a link are still wasted.
