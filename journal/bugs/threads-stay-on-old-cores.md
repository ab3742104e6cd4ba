# A node's threads stayed on their old cores when its cpuset changed

**Group.** A library or the system did something unexpected.

**Found by** a model, on a real node in a cgroup. No release had it.

**How it showed.** A loop had [taken a core](../loop-cores.md) and given it back. Then the cpuset went from cores 12-13 to 12-15, and to 13-15. Of 68 threads, 66 were left on core 13.

**Cause.** Linux remembers the cores that a thread was given, and keeps it within those. The node had stopped placing its threads once no loop had a core.

**Fix.** A node that has moved its threads once goes on following its process's cores.

**Beside it,** by reading:

- Nodes that were started again in a local cluster's older folder had no count of its loops, and could take nearly all cores. Half now always stay common.
- The id of a thread that had ended since the listing, or one from another namespace's `/proc`, could have named another program. Both are checked now. Neither was seen or is tested.

**Tests.** `LoopCoresTest` and `CoreDivisionTest`.
