# A page that was named like an index's term was skipped

**Group.** Two cases were taken for one.

**Found by** reasoning, and shown by a model tester. An observer, a rewind, a deletion and an expiry rule all passed over the row `https://a/#index/page/2`. No index existed. A crawler's rows are named by strangers.

**Cause.** Recipes' keys were known by their names alone, and a term may have any column.

**Fix.** [Sweeps and writers ask whether the index exists](../recipe-lookalikes.md). A writer that finds none vouches for the key, which notifies the observers.

**Tests.** `SparedRecipesTest.aPageThatIsOnlyNamedLikeATermIsObservedAndSwept`, its twin in Python, and the simulator's swept rows, of which only one such is an index's.

**Cost.** A Java client or a node reads an index's number once more, the first time. A commit of such a page takes one more round trip and one more key, and two round trips in Python. The design's entry lists what is left.
