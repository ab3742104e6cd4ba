# A bucket with millions of kept deletions could not be copied

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** With 20 million deletions that a backup's chain kept, each copy of the bucket was dropped and begun again.

**Cause.** The export passed all the deletions' notes in one call, since they took no room in its chunk. The sender was silent meanwhile, and the receiver gave up after about 4 s.

**Fix.** The sender bridges any long read with empty parts, which receivers of all releases take. Notes take room, and `tryNext` returns null if it has found nothing yet: an empty chunk still means the end, and nothing else.

**Test.** `LatePartsTest.aCopyOutlastsAPartThatTakesLongToRead` and `KeptDeletionsTest.anExportPassesTheDeletionsNotesInStepsAndMissesNoMarkerAfterThem`. On real nodes the bucket was then copied in 16 s.

**Cost.** None was measured. Mends and checks still pass all the notes in one task of a background thread.
