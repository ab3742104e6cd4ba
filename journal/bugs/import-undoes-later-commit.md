# An import wrote a line again, over a later commit

**Group.** Late, repeated or concurrent work.

**Found by** a model tester. No packet reached an importer for 8 s after it had sent a page. A client read an imported value and replaced it. The import then wrote its line again, and exited with 0.

**Cause.** Import had [a commit protocol of its own](../import.md), in one phase and with no locks. A leader knew a page for 5 s, and only in memory. After that it refused a copy of a page that had committed,
and the importer took the refusal for "not written". The manual admitted the same for every failover, split and move.

**Fix.** The protocol is deleted. An import is ordinary transactions again, whose primary lock decides each once. A node answers an importer of 0.5.0 with a conflict, at which that uses transactions too. Pages in old logs still apply.

**Options that lost.** The leader could look a page's start up in the rows. But the answer also lists the keys that were left out, a split divides the page, and clean-up removes the evidence: that is a primary lock, built a second time.

**Test.** `ImportFaultsTest.aPageIsLeftToATransaction`. The other tests of that class, and three planted bugs, were of the deleted code. The seeds' importers now write in transactions.

**Cost.** Imports are slower: see [the costs](../costs-0.6.0.md). Until the last node is upgraded, a leader of 0.5.0 still takes pages from importers of 0.5.0.
