# The release: serving through a second failure

## The problem

A dies and is [benched](benching.md), B crashes, and A returns. Two of three are up, and the bucket waited for B or for an operator. A model tester measured that on real processes,
and a design study put it at 2 to 11 times a year for 600 servers with weekly restarts.

C has every commit, so it could go on with A. The danger comes afterwards: C returns on an old disk, and B and it are a pair again. So something outside the three must remember.

| option, from the study | why not |
|---|---|
| The control group vouches for disks by their reports | A copy from after the last report loses commits. |
| All three acknowledge | Every commit would wait for the slowest. |
| Three votes of four, one with only a log | A third sync for each commit, and four zones. |
| A token at a clean stop, or a witness in the machine's memory | The first does not help long restarts. The second loses commits to a folder that was left behind. |
| **The control group records the term in which C goes on** | Chosen. It is Vertical Paxos for the second failure only, and adds nothing to a commit. |

[The `raft` package](../raft/src/main/java/io/lhstore/raft/package-info.java) has the rule.

## What the model changed

[The model](release-model/model.h) is the study's, with splits, snapshots, shared votes, a lost control group and `node trust` added. Claims and registrations now take time, and may outlive their sender.
`run.sh` runs it, and [`results.txt`](release-model/results.txt) is its output. It calls a grant's term the *floor*.

| the study said | now | why |
|---|---|---|
| Floors must pass to children | They don't | A child counts its terms anew, and is born from one committed entry. But a replica that comes to be after its node has registered must still be told. |
| Not modelled: shared votes | A voter that shares one is not released | The others may drop it without its word. |
| Not modelled: a lost control group | A bench names its registrar, and the new pair enters the term before it is claimed | A rebuilt group would release the one that was left behind, with no bad disk at all. The name also gates the upgrade: a partner with an old table still sees it in its log. |
| | The new partner also gives up its vote in that term | 30 million random runs missed the two leaders without this, and the first search with a lost control group found them. |
| The new pair may have a spare node | It may not | If the control group is then lost, the three old voters are an ordinary quorum that knows nothing. So after two dead disks, one must be replaced. That needs no recovery. |
| An emptied one of the pair never counts | It does beside a proven one, once it has registered | It is told of twins then. Our first form let the benched replica count it too, and lost a commit in run 798. |
| Every start must register | Only an unproven one, when a pair needs it | At first all did, with their vetting. That cost each restart a commit, and slow clusters many seconds. |
| Undoing a grant raises the floor, by reasoning only | Kept | Four million random runs missed the loss without it, and a search found one. |
| The pair must be committed | The replica must be in every pair since the last commit | So it can turn back to its old partner while the new one is still being filled. |
| | The first entry is synced before it is sent | Found by reading, and confirmed in the model: else an operator may rightly trust a disk that lacks it. |

Two conditions have no counter-example, and stay by reasoning: that a grant's term must rise, and that a repeated grant keeps the earlier holders.

Each of the others has a switch in `simulator/plants`. `ReleaseTest` plays most of their stories on the real Raft code, with no old disk being caught, which in a whole cluster hides most of them.

## When to bench

| sign | before | with a registrar |
|---|---|---|
| The process has ended | 3 s, and another node's word | 0.35 s, when its beats are missed |
| Silence | 15 s, and the table's word | 3 s, and the table's or another node's |

A needless bench now costs four entries. It used to risk a wait, which is why groups with no registrar keep the old times.

Nobody can be released from a bench that is ending. If a partition moved from A to B, the leader saw A return before it missed B, and began to leave. So it now asks the pair for a confirmation first.

## The control group and the oracle

They have five replicas from five nodes on. With three, nothing helps: A is benched, B dies, C and A commit, and C returns old beside B. Only A could object, and a pair that needs A is no bench.
A bucket on just the control group's nodes names no registrar, since that would fail with it. So three nodes behave as before, and `--lost` and the word on twins stay, for those groups. Nothing else could be deleted.

## What it costs

- A restart beside a benched node needs the control group, and one commit there.
- If the control group is recovered, restarted replicas of older benches need the third replica, or `node trust`.
- A recovery takes a proven one of a pair for whole only if a replica of the control group can show that its partner was not released.
- A grant stays for good, about 30 bytes for each bucket that had one.

## The waits that stay

| case | why |
|---|---|
| B fails before A is benched, and one returns | A and C see what they would had C been cut off while A and B committed, and A returned as an old copy. |
| The survivor restarts too | It may be an old copy. |
| B fails in the round trip in which the bench ends | A and B may have opened the group, and committed without C. |
| The survivor shares its vote, in a move | See above. |
| The survivor crashes between its grant and its first sync | It needs all three, or `node trust`. |

## Measured

`bin/lab double-faults`: five real nodes, 20 buckets, 100 transactions a second, on crowded cores, one run of each row. The time is from when the returning node listens until a transaction on 256 rows has committed. All 120,669 checks of the load held.

| event | serves after | before, by the tester's runs |
|---|---|---|
| Crashes 1 s apart, the first or the second returns | 0.4 s, 0.9 s | An operator |
| 5 s apart | 0.8 s, 1.0 s | An operator if the first returns |
| 20 s apart | 0.6 s, 0.7 s | The same |
| Silent 5 s apart | 0.9 s, 0.8 s | An operator |
| A crash while ten groups are being repaired, in a run of its own | 0.8 s | Served |
| Both die, and one returns empty | 1.7 s | Not run |
| An empty or old disk returns as another node restarts, 1 s after it died | 0.05 s, 0.04 s | An operator |
| A restart 4 s after a disk hung | 0.9 s | An operator at 0.6.0 |
| All lose power and return | 1.9 s | Served |

The tester's rows with zones, cut links and a slow link are not in that experiment. TLS, several loops and an upgrade were not run.

The model is clean in 30 million random runs and four complete searches of 75 million states. The simulator ran 1,500 seeds that are aimed at a second failure, on an earlier form.
One failed: the survivor came back as an old copy just after its grant, and `node trust` did not end the wait. It does now. 500 more seeds pass on the final form.

A later run of ordinary seeds was cut short. In it, 20082 made no progress. An open group had two restarted replicas, and an emptied one on a disk with syncs of 8 s. `status` [took that disk for one that only hangs](bugs/advice-overlooks-empty-hung-disk.md).

## Five seeds of 0.6.0 that are still open

All five fail again at 2877d852. **None is scripted,** and no cause was proven by a change that makes its seed pass.

| seed | seen |
|---|---|
| 9023423 | Three nodes were cut off and given up, and went on as a cluster of their own. Every node that both sides knew had ended when the link returned, and nobody greets a removed node. So they never had [their first contact](beyond-any-fix.md#two-sides-of-a-partition). A new client reached that side, where a bucket had no leader, while `status` showed the recovered one. |
| 9026664 | With 456 buckets and a `batch-bytes` of 150, moves were called stuck and ordered anew for 400 s, some after their replicas had made them. That looks like [the table's slow pages](bugs/table-pages-wait-for-reports.md), which have been fixed since. |
| 9005021 | With 428 buckets and a `backlog-bytes` of 560, followers kept refusing entries, and over 100 stayed behind. That looks like [seed 19486](bugs/unfixed-seeds.md), which is open. |
| 9021522 | A replica stays unproven or behind. It has 521 buckets, a `backlog-bytes` of 1,096 and many refusals, so it may be the same. Its replay was not finished. |
| 9016752 | Two disks are emptied, so three buckets wait. One client is still waiting 60 s later. It was not traced. |
