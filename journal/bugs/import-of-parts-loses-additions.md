# Importing an export in parts loses a running combiner's additions (open)

**Found by** a model tester, on 90e707d2.

**How it showed.** Four parts were imported one after another while a worker ran. The numbers added up to 1,054, not 1,100. One import of the same
lines is right.

**Cause.** Each import ends by notifying the queues that it wrote. The fold adds to numbers that a later part then overwrites, as an import does with
any key.

**Fix.** None. An import can't know whether another follows. These ways were weighed and not built: (1) not to notify strands the additions, as 0.3.0
did; (2) to refuse queues while the combiner has workers also refuses a single import, which is right today; (3) to fold the queues into the numbers
at the export skips the listener, and makes the file differ from the snapshot. The manual says to start the workers last.

**Test.** `known-issues/indexer/import-of-parts-loses-additions.sh`, which is expected to fail.

**Cost.** None.
