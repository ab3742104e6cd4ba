# A chain's restore hung on one node's mount of an earlier link

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on the fixes for 0.3.0.

**How it showed.** The restore stood still for the 120 s that it was watched, and named no node.

**Cause.** `FolderWatch` probed only the newest link's folder. The same held for the parent of an incremental backup.

**Fix.** Work tells its `Tally` of each place that it uses, and all of those are probed.

**Test.** `ChainTest.workOnAChainIsGivenUpIfAnEarlierLinksFolderHangs` failed without the fix. The script's restore ends after 38 s.

**Cost.** An errand on S3 has a second thread.
