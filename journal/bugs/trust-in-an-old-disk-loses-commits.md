# Trust in an old disk lost commits

**Group.** A record was missing or forgotten.

**Found by** a model's [check of the promises](../promises-0.5.0.md), with `trust-disk=1`.

**How it showed.** One old disk gave 140 lost commits. `node trust` could do the same, and a disk that was declared `--lost` counted again as soon as it was heard.

**Cause.** Nothing checked the operator's word, and `--lost` lived only in memory.

**Fix.** [Nodes catch old copies](../old-copies.md) by what they have heard from the folder since. A node that knows better hears nothing from the trusted disk, which then counts as emptied and refuses trust. `--lost` is logged, and that disk returns as emptied.

**Tests.** `OldCopiesTest.trustInAnOldCopyLosesNothing` and `aDiskThatWasDeclaredLostReturnsAsEmptied`.

**What stays.** A wrong word that no running node can contradict. That is [a limit](../marks.md#what-is-left).
