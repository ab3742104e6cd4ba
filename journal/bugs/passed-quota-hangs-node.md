# A node hangs after its quota is lifted

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on the first version of [that fix](quota-stops-node.md), before any release.

**How it showed.** Tables met a quota for 12 s under an import. A minute after it had ended, the node took no writes.

**Cause.** The failed flush's error was taken back, and the flush asked for again without waiting. RocksDB refuses that once writes have stopped, and nobody asked again.

**Fix.** That shortcut is gone. A flush's error stands, and the node opens its folders again until there is room. A flush that waits would never return if it failed once more.

**Test.** `FailingDeviceTest`'s case of a quota.

**Cost.** At its quota a node restarts again and again within its process, so other replicas must serve its reads.
