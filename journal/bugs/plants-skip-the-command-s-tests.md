# `bin/plants` never ran the tests of the command

**Group.** The test was wrong.

**Found by** a model tester, who checked the gateway's three planted bugs.

**How it showed.** None was caught by the test that it names, and the script went on to search seeds, which have no gateway.

**Cause.** It did not build `cli`. Its class path was relative too, and those tests start processes in other folders.

**Fix.** It builds `cli`, and gives paths in full. All three are caught.

**Cost.** A longer build.
