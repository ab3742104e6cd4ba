# A release dies on an older processor

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.5.0.

**How it showed.** A release was built on a processor with AVX-512, and its node run under QEMU without. It died of `SIGILL` at a marking of the collector.

**Cause.** JDK 25.0.3 stores adapters' machine code in the ahead-of-time cache, and loads it on any processor.

**Fix.** `bin/train` stores no machine code. Classes and profiles stay in the caches.

**Test.** `.ci/run` checks that each of the bundle's three caches has no code. A cache that was made without those options had 431 entries. The script that showed the bug passed once, over 90 s.

**Cost.** Each start makes its adapters anew. That was not timed.
