# A last batch that was lost with its copy passed for torn

**Group.** Two cases were taken for one.

**Found by** a model, which compared the [log with one sync](../log-end.md#one-sync-under-load) with 0.6.0's. No release had it. Each case needs damage in two files of one node, and dropped acknowledged batches with no sign.

| the segment loses its last batch, and | 0.6.0 | with one sync, at first | now |
|---|---|---|---|
| One of up to 16 KiB: its copy loses a block | It comes back. | Silently lost | It comes back. |
| One of up to 256 KiB: its copy loses two blocks | Damage, by the mark | Silently lost | Damage |
| The same, and `LOG_END` is cut short behind its marks | Damage | Silently lost, and the batches before it that the segment lacks too | Damage |

**Cause.** Short copies had lost their block of parity, and batches with a long copy their mark.

**Fix.** The parity is back. So is the mark, which is written before the batch is acknowledged, but waits for no sync. It goes over the older mark each time, so a power loss can't tear both.

**What is left.** A power loss may take the last batch's mark. That batch then rests on its frame and its copy, and passes for torn if each loses two blocks, as a short one always has. In 0.6.0 that took two blocks and the mark's one. Nothing can tell this from a torn write under one sync.

**Tests.** `SegmentedLogTest`, `SpoiledFilesTest`, and the plant `log-long-copy-unmarked`. `bin/power-loss` passed for 200 s each on ext4 and XFS, with 8 and 9 cuts. A folder of 0.6.0 started on a full ext4 disk after a kill.
