# A restore that went on after a node's death left hash ranges out

**Group.** A record was missing or forgotten.

**Found by** a tester, which is a model, on real processes.

**How it showed.** The node that carried a restore was killed, and the continuous backup wrote its next full copy meanwhile. The restore then exited with 0, with 30,012 to 37,509 of 40,000 rows.

**Cause.** The position is a bit for each file of one link. It had a field for that link's id, but each step of the loading dropped it, and 0 counted as "the same link". The old test handed in a position that had the id already.

**Fix.** The position has a digest of the link's id and of the hash range that each bit stands for. With any other digest, or none, the restore checks and loads everything again.

**Test.** `RestoreWorkTest`, which now goes on from a position that the restore itself wrote. All three cases fail with the plant `restore-keeps-bits-of-merged-link`.

**Cost.** 32 bytes in the position. A restore that 0.5.0 began starts over once if a new node takes it on.

**Options that lost,** by reasoning. To keep the id is too little: 0.5.0 can put a new link's id beside the old bits, when the backup has moved. A list of the loaded ranges would outlast a merge. But parts are loaded in random order, so it would take about forty times the room of the bits, and it is logged twice a second.
