# A put to the observers' row ends as an unknown outcome

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** From Python, a put to `ff 6c 68 6e 6f 74 65 ff` ended after the timeout as `UnknownOutcomeError`. In `import`, such a line failed
its whole batch, and not just the lines from it on.

**Cause.** Neither client nor the coordinator checked that row. The prewrite was refused as malformed, and so was the check that should have settled
it.

**Fix.** Both clients refuse it at the `put`, the coordinator refuses it before it locks anything, and `import` takes it for a bad line.

**Test.** `test_a_reserved_row_is_refused_at_once` and `WholeOrNothingTest.anImportStopsExactlyAtAReservedRow`. Both failed without the fix. The
coordinator's own check has no test.

**Cost.** None.
