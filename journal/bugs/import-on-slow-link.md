# An import over a slow link confirmed no line

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real processes.

**How it showed.** Over 1 Mbit/s, an import of 450 values of 20 KB timed out with "everything before line 1 was imported". So `--resume` had nothing to skip.

**Cause.** Eight batches of 1 MiB shared the link, and together needed more than the 30 s that each had.

**Fix.** An import begins with 256 KiB under way. That grows to the former 8 MiB while commits take under 4 s, and shrinks otherwise. The same import now ends, in 111 s.

**Test.** `WidthTest` checks the rule against a modelled link. The real import was run once with the fix and once without.

**Cost.** About five commits in a row until it has its full width. A cluster whose every commit takes over 4 s gets one small batch at a time.
