# A certificate that could only read emptied another team's feed

**Group.** A rule missed a path or another feature.

**Found by** a model tester. After one `changes --feed search --ack` by an auditor, the feed's reader got 0 of its 100 changes.

**Cause.** The right to read all rows included acknowledging any feed.

**Fix.** An acknowledgement is a write, and a limited certificate needs `--write feed:NAME:` for it, as it needs `combiner:NAME:` to add.
An owner in the feed's record lost: it needs a new option, and a way to hand a feed over.

**Test.** `RightsTest.onlyItsOwnReaderMovesAFeed`.

**Cost.** Limited readers of feeds need new certificates before the upgrade.
