# Working with one release back

## The problem

0.4.0 could run beside every earlier release. That took about 70 checks of the feature level and 35 named constants, and second paths for orders, turns,
recovery lists, verification and the table. Several known wrong answers existed only on those paths. The commit path was about to be rewritten, and each path would have had to be rewritten with it.

## What was chosen

Level 4 is a floor, `FeatureLevel.OLDEST`. `Layout.featureLevel()` never gives less, and a peer is judged by the level that its *program* supports.

| option | why not |
|---|---|
| Refuse to open a table below level 4 | A dead member of 0.3.0 holds the table at 3, though every running node is of 0.4.0. And folders of every release must open. |
| Announce level 4 in every frame | A node stops when it hears of a level above its own. One node that was upgraded too early, or one new empty node, would have stopped a whole cluster of 0.3.0. So frames carry the *recorded* level, and the new node is the one that waits. |
| Refuse every client before 0.4.0 | Clients' frames name no release. Those of 0.3.0 can be told only by what they ask: an unpaged listing or an old recovery plan, which are refused. |

The control group's first leader of the new release records level 4 at least, whatever dead members say. The migrations that waited for level 4
(the mark of an old restore, buckets left empty, the search for queues, the shelf) now simply run.

## What failed

I also refused orders without a stamp, which only older commands send. About 200 simulated tests failed, since their operator sends bare orders. To stamp those would have moved
every script's timing by a round trip, and the refusal removed no code: one line treats a bare order like one with no subject. It was taken back.

## What it showed

The client's scripted tests (`CommitTest`, `RerunTest`, `LinksTest` and others) had never been told a feature level, so they ran at level 1. They pinned a protocol that no client had
used since 0.2.0, with no early commit timestamp and no request for room. 28 of them failed when that path went, and now follow today's.

`HeadroomTest`'s expected failure passed after this change, with nothing fixed: its one run missed the limit by a hair. It now demands the limit of up to 20 runs.

## Dividing the packages

The same work divided eight packages by subject. A tool on the compiler's own tree found the 848 members that had to become public, so no logic was touched by hand.
That is the price: Java has no visibility between a package and its children. `client.engine` could only be cut below `Engine`, since its transactions all refer back to it, and
`client.admin` keeps its documented names, so it is still large.

## What older folders lack

The code must allow for folders that lack these:

| where | what |
|---|---|
| Rows and log, before format 3 | Commit markers, and some kinds of log records |
| The control group, before feature level 4 | The `Archive` of receipts and ended jobs |
| A bucket, before feature level 4 | A `SweepLedger` for each recent sweep. A sweep's tally is the deletion of an internal key of kind `C`. |
| The placement table | `Listing`s, the pieces of recoveries' long lists, and `RetiredJob`s, a copy of the archive's jobs |
| The log | `UNLOCK`, the rollback of a long key, which names only its lock |
| A standby | `COPY` commands in the log, and a `CopyProgress` in the restore step of each bucket |
| An import | `PUT` commands in the log, each a page of keys that had no locks |
| A set of observers | The version at which each was defined |
| A restore's step | Whether its bucket had served until then |

Ordinary compactions merge format 1's tables into levels, a few at a time. Its value files have no range: they count as holding all
positions, and the cleaner empties them one after another, when their garbage is due.

Folders of format 3 or older may have a backlog in pages at its bucket's first position. Those stay there until workers have brought them back, can be for keys of other buckets, and are lost if that bucket is.
