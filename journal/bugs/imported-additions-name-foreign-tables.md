# Imported additions named another cluster's tables

**Group.** Input was misread or not checked.

**Found by** a model that tested tables, before the release.

**How it showed.** By reading. An export of the default table has a combiner's queues. In another cluster their additions would have been left out in silence, or would have held up the queue.

**Cause.** An addition names its table by id, and a combiner takes an unknown one for dropped.

**Fix.** `import --finish` refuses such a record. `TablesTest.anImportRefusesAdditionsToAnotherClustersTable` shows it.
