# The example's index is wrong after a site is erased

**Group.** A record was missing or forgotten.

**Found by** a model tester, on 0.3.0.

**How it showed.** `delete --row-prefix SITE` beside the example indexer left the site's links and scores in other rows for ever: 42 differences.

**Cause.** What the observers need to undo their work was in the page's own row, and went with it. So did other sites' in-links to the page.

**Fix.** All that is derived is in a row of its own, `index:URL`. To move only `hash` and `inverted` lost, since the in-links would still have gone.

**Test.** `IndexerTest.aSiteThatIsErasedByItsPrefixLeavesNoLinksBehind`. Without the fix the link stayed.

**Cost.** `parse` reads two rows where it read one. An index that the earlier example built must be built again.
