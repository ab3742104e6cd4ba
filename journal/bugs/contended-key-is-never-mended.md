# A key with many markers is never mended

**Group.** Memory or size had no bound.

**Found by** a model tester, on three real nodes.

**How it showed.** After 5,000 conflicts on one long key under a hold, one flipped bit made it unreadable, with two sound replicas up.

**Cause.** A page could not end within a key, and a donor refused one with over 8 MiB of markers.

**Fix.** Markers travel in [parts](../mends-of-any-size.md) too.

**Test.** `LargeMendsTest.aKeyWithVeryManyMarkersIsMended`.

**Cost.** None beyond that of the parts.
