# Fewer replicas keep only the damaged copy

**Group.** Damage cost more than it had to.

**Found by** a model tester, on three real nodes.

**How it showed.** One bit of a value flipped on the leader, and nobody read it. `configure --replicas 1` then deleted both sound copies.

**Cause.** A leader read its rows through before it removed a voter only if one that stays was unhealthy. If it stayed alone, none was.

**Fix.** It also reads them if fewer than three stay. Damage that it finds is mended before the voter goes.

**Test.** `ResizeFaultsTest.fewerReplicasKeepTheLastSoundCopy`.

**Cost.** Going below three replicas reads each bucket once, and so does each move in such a cluster. A reading counts for 42 s, so it misses damage that comes later. At first it also [trusted caches](shrink-trusts-page-cache.md).
