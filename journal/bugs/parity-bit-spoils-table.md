# A bit in a parity spoils a sound table

**Group.** Damage cost more than it had to.

**Found by** a model tester, on a real node.

**How it showed.** One bit was flipped in a file of `state_parities/`. At its next start the node set its folder aside.

**Cause.** A parity says how long its file is, with no checksum. A larger length made the table look cut, and the repair added zeros.

**Fix.** The length has a checksum. If that fails, the file's own length counts.

**Test.** `ParityTest.noBitOfAParitySpoilsASoundFile`.

**Cost.** Four bytes for each parity.
