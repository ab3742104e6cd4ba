# A wide hole cuts the history of an undamaged key

**Group.** Memory or size had no bound.

**Found by** a model tester, on three real nodes.

**How it showed.** A node lost a table that had only other keys. Its mend removed the old versions of a long history under a hold, and it then called them lost.

**Cause.** A small table's hole spans all keys, and each of them [was cut to 10.7 MiB](mend-drops-held-versions.md).

**Fix.** Histories travel whole, in [parts](../mends-of-any-size.md).

**Test.** `LargeMendsTest.aWideHoleCutsNoHistory`.

**Cost.** Such a mend moves more bytes.
