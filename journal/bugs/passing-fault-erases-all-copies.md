# A fault that passes erases every copy

**Group.** Damage cost more than it had to.

**Found by** a model, from reading.

**How it showed.** On three real nodes, reads of one value failed on all disks for about 20 s. The value never came back. With the fix it did, as it did on a single node, which served other keys meanwhile. One run of each.

**Cause.** A node wrote zeros over a page that it could not read if the other replicas were up. That says nothing of their disks. A start also went by what was true before the stop.

**Fix.** [Nothing unreadable is given up before its replacement is in hand](../bad-sectors.md#one-rule). The mark that said whether others have the data is gone.

**Test.** `FailingDeviceTest`'s cases of a sector that fails for a while, and `OnlyCopyTest`.

**Cost.** A node stops at sectors of a table, a checkpoint or the log that no parity rebuilds, even if others have the data. The [larger parities](lost-block-empties-node.md) make that rarer. A bucket sends no snapshot while its leader can't read a value that no replica gives.
