# The independent check of the transaction path

A model that wrote none of them checked serializable transactions, range listings, `DueQueue`, `Index`, import's pages, shared reads, the promotion that serves at once, and the commit path's changes for speed.

**It found no loss and no wrong answer.** It found four bugs that stop work, and they are fixed:

| bug | found by |
|---|---|
| [A Java store hung for good after its nodes were killed](bugs/failed-write-strands-a-store.md) | A real run |
| [Each listing and each recheck passed all locks of a large commit](bugs/listings-pass-all-locks.md) | Reading, and then the documented limits |
| [An import timed out on a cluster that had just been promoted](bugs/import-waits-for-promotion.md) | Reading |
| [An import wrote to a row whose turn a serializable reader had](bugs/page-ignores-row-turn.md) | Reading |

## What is promised, and how it was checked

[The recorder and its judge](independent-check/path) share no code with the product's checker.

| promise | check |
|---|---|
| A get shows its snapshot, also through a relay | Every value and absence against the commits that clients were told of. A third of the snapshots are up to 8 s old, and keys are hot at 4 reads a second. |
| A listing or an `Index` gives just its range, in order, up to its limit | The same for each column that it passed, in both directions. Two rows are mostly deletions. |
| A serializable commit's reads are unchanged at its timestamp | Each of those values and absences again, at the commit |
| One of two writers commits, a dead worker leaves all or nothing, and no commit is lost | Overlaps of writers, and a last scan. One transaction in 40 dies in its commit. |
| A start is above every commit that had ended | The machine's clock |
| A page is a write like any other | One timestamp must fit all gets, listings, rechecks, writers and changes of each imported key. Its observer must have run. |
| An item stays until it is finished, and one claim holds it at a time | Each is finished once. No claim comes before the due time, within a lease or after the finish. |

## On real processes

Four nodes and two recorders of 19 threads shared two cores of a busy machine. So each run had few faults and little load, and a relay's question stood for only 1.2 reads. Buckets of 1 MiB split meanwhile.

```sh
TLS=1 journal/independent-check/path/run.py /tmp/a 270 2 bin/lhstore build/current 26000 --memory 1536MiB --loops 2
```

| build | run | faults | commits | gets | listings | result |
|---|---|--:|--:|--:|--:|---|
| d449778c | 512 MiB: pauses, a kill, an emptied disk | 6 | 3,249 | 5,959 | 1,666 | Passed. The judge caught all 28 forgeries of this record. |
| 313027b6 and the fixes of pages | TLS and two loops on one thread: those, drains, and all killed at once | 12 | | | | **A recorder hung**, so the record was not judged. |
| With all four fixes | The same | 11 | 5,914 | 10,258 | 3,235 | Passed. The outage outlasted the retention time, so changes were checked only until then. |

Three more starts failed for the recorders' own certificates.

| probe, on one node of 512 MiB | result |
|---|---|
| Serializable listings of rows and columns of 8 KiB of `0xff`, in both directions, direct and coordinated | The right columns and conflicts |
| An import of two million observed keys | 445 MiB at the peak. The backlog was 2,014,146, and the excess was not traced. By the code, a split makes a page's answer get lost as a failure does, and the manual now says so. |

## Aimed tests that found nothing

Each fails with a bug planted for it.

| test | meeting | planted |
|---|---|---|
| `DeadSpansModelTest` | Jumps over deletions, old snapshots and a received copy | A copy's versions end no span. The first form of the test missed that, since the replica had missed too little. |
| `ImportFaultsTest.aRecheckFindsAPageThatIsNotCommittedYet` | A recheck and a page | A recheck does not wait for the page. |

## Only read, or not checked

- Only read: the meetings with backup and restore, recovery, damaged rows, a full disk and the upgrade, and `Settler` with splits. The seeds mix several of those in.
- No real run had a standby, a feed, a link agent, Python, a client of 0.4.0 or a cut link.
- No real run had the 32 clients that a node needs before `Cadence` spaces its syncs.
