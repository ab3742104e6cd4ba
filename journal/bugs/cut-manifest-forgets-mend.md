# A manifest that loses its end forgets a mend

**Group.** A record was missing or forgotten.

**Found by** a model tester, on three real nodes.

**How it showed.** A table was damaged and mended. Then that node's manifest was cut short. It served again, and acknowledged keys looked absent.

**Cause.** RocksDB takes the cut for a torn end, and goes back to before the hole and its mend. Neither is in the log, and the blanked block stays blank.

**Fix.** [The manifest's copy](lost-block-empties-node.md) repairs the cut. If that is lost too, an empty file's name says which stamp the rows must have reached, and the node sets its folder aside.

**Test.** `DamagedRowsTest.aManifestThatLosesAMendDoesNotMakeKeysAbsent`. On three real nodes, once each, the copy repaired the cut, and with no copy the node set its folder aside. With that check taken out, 62 keys looked absent.

**Cost.** One more sync after a table's salvage.
