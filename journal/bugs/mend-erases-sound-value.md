# A mend beside erasure lost a sound value, and reading it ended the node

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes of 0.7.0, with one flipped bit and pauses of two threads.

**How it showed.** The node mended an old version of a key, and erased the newest. After a restart, each read of it ended the node: "The rows point to a value that was freed or erased". The other replicas kept the value.

**Cause.** A flag on the file keeps mends from reusing records that erasure may take for dead. Erasure met the damage, and the salvage that ran within it cleared that flag. The mend reused the record, while erasure saw the mend's tombstone.

**Fix.** The flag is a count. And a pointer to an erased value is now a hole, whatever its cause, so the key is fetched from another replica. A salvage used to end such a hole when it found the file sound. It now first tries the values, and keeps the holes of those that are gone.

**Tests.** `MendBesideErasureTest` stops two real threads in that order, and also erases a live value. Both cases failed without the fix.

`ValueLogTest` asked a flag that is gone whether a check had met damage. It now fails at any salvage or suspicion, which are the two things that set it.
