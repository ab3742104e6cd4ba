# A log without its newest file passes for whole

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.3.0.

**How it showed.** The only replica lost the newest segment of its log, or most of it, while stopped. It started healthy, logged nothing, and lacked 1,000 of 6,000 acknowledged keys.

**Cause.** Nothing recorded where the log ends, so any shorter log looked like one whose last write was torn.

**Fix.** `LogEnd` marks each batch in a file outside the log, durably, before the append returns. A log that ends before the mark is damage.

**Test.** `SpoiledFilesTest` deletes each file of a folder in turn, and cuts each to three lengths. Without the fix, the newest segment's loss, and two of its cuts, gave a shorter log and no error.
On real processes the node now reports the damage in both cases.

**Cost.** A second sync for each batch, and a new file in disk format 4. [The design](../log-end.md) has the figures.
