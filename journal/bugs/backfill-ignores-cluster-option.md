# An option before a subcommand is ignored

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** `observers --cluster B backfill index` exited 0, and backfilled the default cluster.

**Cause.** The option belongs to the outer command, which does not run.

**Fix.** An option before a subcommand is bad usage, and the error says where it goes.

**Test.** Two cases of `UsageTest`, written with the fix. The tester's script failed without it.

**Cost.** None.
