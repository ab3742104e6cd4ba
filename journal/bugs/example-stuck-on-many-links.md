# The example never indexes a page with very many links (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** A site map with 101,000 links stayed pending for good.

**Cause.** Its observer writes a key for each link in one transaction, which has at most 100,000.

**Fix.** None has been tried, for lack of time.

**Test.** `known-issues/indexer/example-stuck-on-many-links.sh`, expected to fail.

**Cost.** None.
