# `pending` still gave part of a dropped observer's backlog

**Group.** A stale or partial view was trusted.

**Found by** a model, reading the fix in [snapshot-during-drop](snapshot-during-drop.md). Scripted tests then showed both cases.

**How it showed.** `pending(snapshot)` listed only one bucket's notifications of a dropped observer, with no refusal.

1. The snapshot was from the middle of a drop. The name had been defined again since, and one bucket had heard of neither order. The search that a backup uses found nothing torn either.
2. The first bucket to answer had never had the dropped observer, and had the next one of that name.

**Cause.** In the first, a bucket that had defined the name since the snapshot passed for one that was late to learn of it, whichever observer it had defined.
In the second, one bucket was trusted to know that there had been a drop.

**Fix.** One rule replaces three: every bucket must have the observer with the same birth, in the snapshot or now, or have definitions from before that birth.
And `pending` checks the buckets that it lists, not the first that answers.

**Test.** In `ShelfFaultsTest`, `aBucketThatHearsOfADropAndARedefinitionAtOnceAppliesBoth` now asks while the last bucket is still unaware, and `aSnapshotIsTornThoughTheFirstBucketToAnswerKnowsOfNoDrop` is new. Both failed without the fix.

**Cost.** For each observer that it meets, `pending` asks each bucket of its range once more. Not measured.

**Sibling.** A backup [had the second case too](backup-trusts-first-bucket.md).
