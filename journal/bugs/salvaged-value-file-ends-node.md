# A salvaged file of values could end the node

**Group.** Damage cost more than it had to.

**Found by** a model tester, by reading, and then shown in tests of the value log. Both ways ended with "does not keep what is written", and lost nothing.

**A file that was cut short.** Its lost end becomes an erased record, whose whole pages are punched and not written. If the file's length was a multiple of 4,096, nothing was written at its end, so it stayed short, also after each restart. Now a record's last page is always written.

**A reader that rested.** The scrub, erasure and the cleaner rest in the middle of a file. If a salvage joined the damaged records on both sides of that place, no record began there any more. Punching spared the scrub's place, but a salvage spared none.
Now a reader that finds no record goes through the file from its start, and on after the record that covers its place. That serves punching too, so nothing is spared any more.

**Tests.** `ValueLogTest.aFileThatIsCutShortGetsItsLengthBackThoughThatEndsAPage` and `aReaderGoesOnWhereDamagedRecordsHaveBeenJoined`.
