# One fast clock misdated restore points

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** After one node was ten minutes fast for three seconds, `export --from-backup --at TIME` gave a value that had been overwritten over 10 s before that time.

**Cause.** A point's time was read from its timestamp. The same went for the links of a chain, for `backup --list`, for the backup's lag and its alert, and for dropping and merging old points.

**Fix.** A backup asks the oracle for the time of its snapshot. Its manifest and the catalog record that, and all of those go by it. Points of earlier releases keep the time of their timestamps. `rescue` has no cluster to ask, and says "no later than". See [the design](../time-of-day.md).

**Test.** `TimeOptionsTest.aRestorePointIsFoundByTheTimeAtWhichItWasTaken`.

**Cost.** Catalog format 5, which 0.5.0 can't read, and eight more bytes of heap for each link. A restore to a time reads the list of points once more.
