# A slow copy's read-ahead took the room of its own log

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on real processes. It came with 92305a3b, and was in no release.

**How it showed.** A bucket of 400 MB was copied at 4 MiB/s beside steady writes, from a node with 300 MiB above twice its reserve. Each copy ended and began again, and the bucket stayed at two replicas.

**Cause.** The rows that were [read ahead](slow-copy-stops-clean-up.md) and the log's tail had one limit, and the rows filled up to it every election period. The tail's next write was refused, so it was dropped, and the copy was out of date on arrival.

**Fix.** Rows are read ahead only while they leave three times `tail-disk-bytes` free as well: for the tails, for the rows that their entries write, and for what tails must leave free.
Giving the room back on demand lost: the export is past the parked rows, so that too ends the copy.

**Test.** `ReadAheadRoomTest`, which failed without the fix.

**Cost.** A node with less room than that, 48 GiB at most by default, does not read ahead, and a slow copy stops its clean-up as in 0.3.0. That known issue is wider again.
