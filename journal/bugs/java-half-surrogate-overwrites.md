# Half a character in a Java key names another key

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** A row that `substring` had cut inside an emoji was stored with `?`, and overwrote that other row.

**Cause.** `String.getBytes` replaces what it can't encode.

**Fix.** `Keys.utf8` refuses such text, for keys, listings, counters and the prefixes of scans and sweeps.

**Test.** `WholeOrNothingTest.halfACharacterNamesNoKey`. Without the fix nothing was thrown.

**Cost.** A name that is given as a string is encoded twice. Not timed.
