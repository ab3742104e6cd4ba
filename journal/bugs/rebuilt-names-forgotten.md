# Rows that went back to before a rebuilding hid some of their names

**Group.** A record was missing or forgotten.

**Found by** a model tester, by comparing the index of names with the holes.

**Cause.** A manifest that loses its end, and its copy, takes the rows back, but does not undo the blanking of a bad block. Holes have `SavedHoles` against that. The rebuilding of names deleted its mark and left nothing in its place. In the test, the index then passed for whole with 1,808 of 2,000 names, so a scan would have left rows out.

**Fix.** A rebuilding leaves the same mark, so such a folder counts as damaged.

**Test.** `NameIndexTest.aManifestThatLosesItsEndDoesNotForgetThatNamesWereLost`.
