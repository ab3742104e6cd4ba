# Outcomes that outlast clean-up

## The problem

An unknown outcome is settled at the primary, whose version is the commit's only record. Clean-up takes that after the retention time, 60 s, so [a longer partition left a commit unknown for ever](bugs/outcome-forgotten-after-partition.md).
No node knows which answers were lost. So each commit needs a longer record, and commits must not get dearer for it.

## The decision

Each replica adds a primary's commit to an open page in the bucket's state: its start, its commit timestamp, and 8 bytes of the key's SHA-256. A page closes at 48 entries, or when its starts would span over 4 s.
It is then stored as one *commit marker* at the bucket's first position, with the entries in its key. Snapshots, mends, damage and clean-up handle markers already, so the storage is unchanged.
Markers go once the safe point passes their start. A page's is set 15 minutes above its transactions'.

`Verdict` has the pages searched only for an owner's question that nothing else answers. "Not committed" needs pages that are whole, and a fence above the start.

- **A split** copies nothing. The child notes where its earlier commits are listed, and asks there. That bucket answers only once it has applied the split.
- **The upgrade.** Commits are listed from feature level 7 on, so that all replicas make the same pages. Below a start that was not listed, the answer stays "too old".
- **A hash that can't be forged,** since a limited client may commit its own key under another's start.

## What was tried

One replica's real rows took 1.2 million `crawl`-like commits, as fast as they could, with markers kept for 30 s. Three runs in turn, on a shared machine; µs of the process's CPU for a commit.

| | without | with |
|---|---|---|
| A marker for each commit | 36.1, 36.9, 36.2 | 45.6, 47.2, 45.0 |
| A page for 48, and the hash | 38.4, 42.1, 37.8 | 42.2, 40.4, 39.0 |

A marker each took only 20 lines, and we had guessed 4 µs. It would have cost three replicas 28 µs, a tenth of a commit. The pages cost about 1 µs each, which is within the noise.
A first comparison of whole clusters on four cores showed nothing, since they were overloaded.

On the disk, 1,000 commits a second keep about 16 MB on each replica, by arithmetic. A bucket's pages move with it, and don't count towards its size.

| only reasoned | why not |
|---|---|
| A longer retention time | It keeps every value. |
| Remember only what a client has not acknowledged | The acknowledgement is a further request for each commit, and must pass coordinators and link agents. |
| Remember a commit only if a lock asks about it, as its owner's silence causes | A single key has no other lock, and a coordinator ends the locks of a client that has not heard. |
| Keep the list in the bucket's state | Every checkpoint would write it again. |
| A setting for the 15 minutes | A node that keeps pages for less than another believes would make it say "not committed". The time would have to be in the log. A longer retention time adds to it. |

## After a restore

A restore, a refill and a promotion raise the bucket's horizon, and below that a primary used to give no verdict. But only an *undone* restore takes records.
So the bucket keeps a bound on the starts of its own commits, and when its rows are cleared, its outcomes are whole from that bound on. Between it and the horizon, no trace means no commit.

## Checked by another model

It read the paths through splits, the upgrade, recovery and a promotion, and found no wrong verdict. It found that [the open page outlived erasure](bugs/open-page-outlives-erasure.md).
The older tests that were changed are as strict as before. It did not measure the pages under sustained load, or damage one.
A search that finds nothing also passes the bucket's later pages, since an export goes on to the end of its position. That is done in slices, and was not timed.
