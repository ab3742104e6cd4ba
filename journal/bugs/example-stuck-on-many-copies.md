# The example indexer stuck on many identical pages

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** With over 50,000 copies, a new first copy made `cluster` break the limit of a transaction for ever.

**Cause.** One run rewrote every copy.

**Fix.** A run rewrites 1,500 copies, and triggers itself for the rest.

**Test.** `ManyCopiesTest` timed out without the fix. The script now exits 0.

**Cost.** Each of those runs lists the copies before its own again.
