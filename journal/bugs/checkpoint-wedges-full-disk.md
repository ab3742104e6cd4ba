# A checkpoint that doesn't fit wedges a full disk (open)

**Found by** a model tester, on b0310f5c.

**How it showed.** One writer of 60 MB transactions filled a disk of 1 GiB, whose reserve is 64 MiB. Deletions then freed nothing, and puts never
resumed.

**Cause.** The refused transaction's locks go into a checkpoint of 36 to 51 MB, and the next must be written beside it. `CheckpointFiles.save` retries
that for ever on the draining thread, though the locks are long gone and a new checkpoint would be tiny. Nothing keeps twice the locks' bytes within
the reserve.

**Fix.** None yet. To let a newer checkpoint replace the one that waits is untried.

**Test.** `known-issues/disks/checkpoint-wedges-full-disk.sh`, which is expected to fail.

**Cost.** None.

The script also fails on 90e707d2, which keeps checkpoints in RocksDB. Whether for the same reason was not traced.
