# A bucket misses the drop of an observer that is defined again (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** With one client dropping and another defining, old notifications stayed in 38 of 39 rounds. `backup --at` an earlier snapshot had no observer, and `pending` listed 509 of 1,000.

**Cause.** A bucket logs only the newest set of definitions, and finds drops by name.

**Fix.** None has been tried, for lack of time. Each definition could have the version at which it was made.

**Test.** Two scripts in `known-issues/observers/`, expected to fail.

**Cost.** None.
