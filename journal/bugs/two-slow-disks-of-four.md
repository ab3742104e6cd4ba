# A bucket with two slow disks among four had no leader

**Group.** Not traced.

**Found by** a model, in one of 700 new seeds: `bin/simulate replay 7100362`. It fails with the same message at ee9e101f.

**How it showed.** "No progress in 300 s: groups [0] have had no leader". Two nodes' syncs took 1.7 s throughout, where `disk-stall-millis` was 1,000. One of them had also restarted with an empty disk, and twice more.
Both were reported as stuck, and `status` said to get their disks to answer. Other buckets went on committing.

**Cause.** Not traced. A majority of four needs one of the two slow replicas.

**Test.** None but that seed.
