# The example's `check` crashed on half of a surrogate pair

**Group.** Input was misread or not checked.

**Found by** a model tester, on 90e707d2.

**How it showed.** A link to `x&#xD83D;.html` was indexed under `x?.html`, and `check` died with an exception.

**Cause.** The observers passed links through UTF-8, and the batch computation did not.

**Fix.** `Page.links` does it for both.

**Test.** `IndexerTest.halfASurrogatePairInALinkBecomesAQuestionMark` failed without the fix.

**Cost.** None.
