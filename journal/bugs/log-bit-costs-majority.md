# One bit in a log or a manifest empties a node

**Group.** Damage cost more than it had to.

**Found by** a model, from reading the code.

**How it showed.** With one of three nodes dead, a bit in the others' logs or manifests made both set their folders aside. That held even for a batch that the checkpoint had passed.

**Cause.** Nothing could repair these files, and a replay read its first segment from the start.

**Fix.** [They have a parity](../damaged-logs.md). A replay skips unreadable batches up to the checkpoint, and goes on in a new segment. The mark proves that the log had reached the checkpoint.

**Test.** `CrashTest.aFlippedBitInEveryLogAndManifestCostsNothingBesideADeadNode`, two tests of `SegmentedLogTest` and two of `SpoiledFilesTest` fail without it.
The older tests that a flipped bit is damage now spoil more than the parity repairs, or delete it first.

**Cost.** 512 bytes a batch, mostly in its padding, and about 0.2 ns a byte.

**Not covered.** Larger damage still empties the node. Batches that 0.4.0 wrote have no parity, until the first checkpoint replaces them.
