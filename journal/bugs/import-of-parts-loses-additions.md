# Importing an export in parts loses a running combiner's additions (partly open)

**Found by** a model tester, on 90e707d2.

**How it showed.** Four parts were imported one after another while a worker ran. The numbers added up to 1,054, not 1,100. One import of the same
lines was right.

**Cause.** Each import ends by notifying the queues that it wrote. The fold adds to numbers that a later part then overwrites, as an import does with
any key.

**Fix.** An import refuses the first line of a combiner's queues while that has workers, as it does a bad line. So no addition is written that a running
worker could fold too early. The lines before it stay, and do no harm: the input is a stream, which can't be checked first.

**Still open.** A worker that is started between two imports, against the manual, folds the queues of the first. The second can't tell a combiner's numbers
from other keys. Nor is a worker counted that has been paused or cut off for 3 s. These ways were weighed and not built:
not to notify strands the additions, as 0.3.0 did; to fold the queues at the export skips the listener, and makes the file differ from the snapshot.
To refuse the queues while the combiner is defined would stop a paused worker, but refuses use that the manual allows, and a worker that starts defines it.
To mark the keys that imported additions are for needs a read for every imported key, and nothing says when a mark may go: a number that was 0 is in no part.
To mark those lines in the export changes its format, and does nothing for the files that exist.

**Test.** `WholeOrNothingTest.aWorkerFoldsNothingIntoNumbersThatALaterFileOverwrites` failed without the fix, and the tester's script now meets the refusal.
`known-issues/indexer/early-worker-loses-additions.sh` has the rest, and is expected to fail.

**Cost.** An import can't know whether another follows, so a single file is refused too. A file with queues needs the control group, and waits up to 5 s
for workers that have just ended.
