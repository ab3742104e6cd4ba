# Heirs on four mates

## The problem

A node's heirs were spread over 28 neighbours, and those of a process of 15 loops over every other process. So replication shared few packets, and packets are what small machines run out of.

## Options

| option | verdict |
|---|---|
| A narrower ring | The design study's prototype. Four nodes would then do all of a repair. |
| The nearer of two scattered followers is the heir | Heirs would still be on nearly all neighbours. Not built. |
| Two mates | Each leads half as much again when a node dies. Not built. |
| **Four mates, and a scattered third replica** | Built. Each leads a quarter more. It was the heir, so it took those entries already. |

A process's loops now sit on the ring among the other processes' loops of their index, so all of them have the same mates. With up to 15 equal processes a bucket stays on one index.
With up to five processes all are mates. Processes of one loop sit where they did, and a missing mate is no flaw that moves a replica: an upgrade would otherwise copy up to a third of the data.
The balancers only prefer the steps that keep or make a pair. **So an older cluster gains little, and one that doubles its nodes loses pairs.**

## Measured

One seed each, with 40 processes of 15 loops at 150,000 commits a second. A packet is all that one process sends another within 4 ms. The command is
`bin/simulate scale --nodes 600 --loops 15 --relays 2 --stores 200 --speed 100 --spread 1 --round-trip 1 --rounds 2 --seconds 0.3 --slept 0 --no-pauses`.

| | frames between nodes, for a commit | packets | p99 |
|---|--:|--:|--:|
| With relays alone | 11.7 | 2.4 | 57 ms |
| And mates | 9.3 | 0.9 | 57 ms |

`bin/simulate control --nodes 200 --buckets 32768`, when a machine of four nodes is destroyed:

| | until all is repaired, with 30 s of grace | copies |
|---|--:|--:|
| Scattered | 168 s | 1,985 |
| Mates | 315 s | 2,130 |
| Mates that hand over to third replicas | 146 s | 2,022 |

After the last, 98% of the leaders still had a mate. The model gives each copy its own rate, where a real node's copies share one. So few senders would cost more than this.

## Wrong guesses

- **That scattered third replicas keep repair fast.** Leaders send the copies, and a dead node's mates lead two thirds of its buckets. One that has no room for another copy now hands the bucket to its third replica.
- **That `init` could pick the emptiest mate, bucket by bucket.** One mate got six of a node's eight buckets, and 600 nodes in three zones were still balancing after ten minutes. Mates now take turns, and all get theirs
  before any third replica is placed.
- **That a saturated node suffered as the heir of what it gave up.** `HeadroomTest` failed at 90.05% against 90. Such a node is now listed last, and is not preferred as the heir, but the test still failed.
  Over nine runs it was 70 to 89% busy without mates and 69 to 91% with them, and always at the least share of leaders, a quarter of the mean. With an eighth it was 51 to 55% busy, but a node that is busy
  only now and then moved too many. A seventh passes both tests, and ends the known issue of slow relief.
