# A limited certificate was told the name of another table's hot row

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A certificate for the default table saw `alice@example.org`, a row of another team's table, in the warnings of `status` and `/health`.

**Cause.** `HotRows.Majority` kept the row without its table, and `AnswerGuard` takes such a name for the default table's. By reading, the node also reported the wrong bucket as the hot one, since it hashed that bare name.

**Fix.** It keeps the key. `KeyText` no longer offers a way to print a name without its table.

**Test.** `HotRowWarningTest`. It uses the new method, so it was not run on the old code. The tester's script was.
