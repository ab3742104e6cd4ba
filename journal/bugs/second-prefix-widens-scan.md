# A second prefix widened a scan

**Group.** Input was misread or not checked.

**Found by** a model tester. `Scan.all().rowPrefix("page:99").rowPrefix("page:")` gave 1,000 keys and not 11, though each method promises a narrower scan.

**Cause.** The later prefix replaced the earlier.

**Fix.** The longer one counts, for rows and for columns. Two that no key can both have are refused, since their caller surely did not want an empty scan.

**Test.** `FeedTest.aSecondPrefixNeverWidensAScan`, which failed without the fix.

**Cost.** A program that replaced a prefix must begin again from `Scan.all()`.
