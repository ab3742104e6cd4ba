# A recheck behind a million deletions never ended

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** A serializable commit that had listed a queue's head held its locks for 30 s, and then failed.

**Cause.** The recheck passed every kept deletion, though the listing had jumped over them. After each second it began anew.

**Fix.** A search of one row for changes jumps over the spans that were dead before the transaction began. Any later write cuts such a span, so none is missed.
The next copy of a recheck takes its search over. An empty page never counts as "unchanged" unless it is the last.

**Test.** `KeptDeletionsTest.soDoesASearchForChanges`, `DeadSpansModelTest`, and `BoundedWorkTest.aRecheckThatTakesSecondsEnds`. On a real node, a commit behind five million deletions then took 27 ms.

**Cost.** None was measured. A new leader knows no dead spans, and still passes the deletions once, at about a million a second.
