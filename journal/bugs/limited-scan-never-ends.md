# A limited certificate's scan went round for ever in a wide hidden row

**Group.** A rule missed a path or another feature.

**Found by** a model tester. With `--read https://example.org/docs/`, scans never passed the row `https://example.org/`, which had 200,000 columns.

**Cause.** A page that ends at a hidden key resumes at the least readable prefix above that row, in case a row with the same hash and length follows. A prefix longer than the row reads as a column of the same row, and lay before the page's end.

**Fix.** Only prefixes that fit a row of that length count.

**Test.** `RightsTest.aPageThatEndsInAHiddenRowWhoseNameBeginsAPrefixGoesOnPastThatRow`. It failed without the fix.

**Cost.** None.
