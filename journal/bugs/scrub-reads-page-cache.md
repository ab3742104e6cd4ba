# The daily check read the kernel's cache, and not the disk

**Group.** A library or the system did something unexpected.

**Found by** a model tester, who flipped one bit of a value below the file system on each of three disks, a whole round apart. No node reported anything, and after a reboot the value was lost.

**Cause.** Tables and value files were checked with ordinary reads. On a node whose data fits in memory, those never reach the disk.

**Fix.** Each file's cached pages are dropped (`posix_fadvise`) just before its check, in the scrub and in the blanking that stands in for it.
Direct reads lost on paper: the salvage that follows would have read the sound cached page, and mended nothing.

**Test.** `ScrubTest.itFindsDamageThatThePageCacheHides`. Damage below the cache takes root, so its disk shows the bad byte when the pages are dropped. The tester's script uses real loop devices.

**Cost.** Each file is read from the disk once a round, and reads of a hot file miss the cache until the check has passed it. That was not measured.

**Not covered.** The tables' parities, `kept/` and `FORMAT` are read only when they are needed. A cache in the drive or the hypervisor is beyond reach.
