# A flipped bit in RocksDB's manifest hangs the start

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** A record's type turned from 1 into 5. The node spun on one core for ever, and logged nothing.

**Cause.** `RocksDB.open` never returns at such a record. The type is one of those of a recycled log, and is acted on before the checksum.

**Fix.** `Manifest` walks the records first. One of an unusual type whose checksum fails is damage. A time limit on the opening lost: it can't tell a spin from a slow disk.

**Test.** `SpoiledFilesTest` flips that bit in each record. Without the fix it failed at the first, which was not called damage, and so did not reach the spin.
On real processes the node now sets its data aside and is refilled.

**Cost.** The manifest is read once more at a start. Not measured.
