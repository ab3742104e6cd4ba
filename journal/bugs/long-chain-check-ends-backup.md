# `backup --since` failed if its check outlasted an open snapshot

**Group.** A deadline was missing or wrong.

**Found by** a model tester, with a slow S3 server and a short `snapshot-limit-millis`. By default it takes a check of six hours, which a large chain can need. The backup ended as too old, and so did `--resume`.

**Cause.** [The check of the chain](since-trusts-earlier-files.md) ran while the snapshot was open, and the hold came only after it.

**Fix.** The check comes first. A brief snapshot before it still refuses an ended chain at once. To take the hold earlier would have stopped clean-up for all those hours.
With `--at`, the snapshot stays open during the check as before, since only that or the user's own hold keeps it.

**Test.** `ChainCheckTest` failed without the fix.

**Cost.** The backup is of the moment when its check ended.
