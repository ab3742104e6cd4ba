# Importing an export in parts loses a running combiner's additions (partly open)

**Found by** a model tester, on 90e707d2.

**How it showed.** Four parts were imported one after another while a worker ran. The numbers added up to 1,054, not 1,100. One import of the same
lines was right.

**Cause.** Each import ends by notifying the queues that it wrote. The fold adds to numbers that a later part then overwrites, as an import does with
any key.

**Fix.** An import refuses the first line of a combiner's queues while that has workers, as it does a bad line. So no addition is written that a running
worker could fold too early. The lines before it stay, and do no harm: the input is a stream, which can't be checked first.

**Still open.** A worker that is started between two imports, against the manual, folds the queues of the first. The second can't tell a combiner's numbers
from other keys. The count of workers is also only a hint, which a new leader of the control group takes a second to learn. These ways were weighed and not built:
not to notify strands the additions, as 0.3.0 did; to fold the queues at the export skips the listener, and makes the file differ from the snapshot.

**Test.** `WholeOrNothingTest.aWorkerFoldsNothingIntoNumbersThatALaterFileOverwrites` failed without the fix, and the tester's script now meets the refusal.
`known-issues/indexer/early-worker-loses-additions.sh` has the rest, and is expected to fail.

**Cost.** An import can't know whether another follows, so a single file is refused too. A file with queues needs every bucket and the control group, and waits up to 5 s
for workers that have just ended.
