# A rewind of other columns made a refill forget a deletion

**Group.** Two cases were taken for one.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A site was deleted by its row prefix, and the columns `links:` were rewound to before that. A refill brought back 491 of the site's 1,000 keys, none of which the rewind matched.

**Cause.** A deletion was dropped whole if any key could match both it and a rewind. Every prefix of columns overlaps every prefix of rows.

**Fix.** The deletion [spares only the rewind's prefixes](../what-a-lost-bucket-gets-back.md), in a refill and in a recovery. Before feature level 6, such a refill is refused, and a recovery does as before.

**Test.** `RevivedKeysFaultsTest.aRewindOfOtherColumnsExcusesNoKeyOfADeletionOfRows` and the two before it. The plant is `repeated-deletion-takes-rewound-keys`.

**Cost.** `SweepTask.spared`.
