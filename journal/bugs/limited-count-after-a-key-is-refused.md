# A limited certificate's count was refused if it began after a key of others

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes.

**How it showed.** A Python `count` of an ordered table with `after=("", "")` failed with "the positions or the first key of the scan are malformed". The same scan worked.

**Cause.** A part that was left for the next round began at the caller's own key. The node hid that as another's row, by a place in hash order, and refused that place in the next round.

**Fix.** A part never begins outside the filter's rows.

**Test.** `CountRoundTest`.

**Cost.** None.
