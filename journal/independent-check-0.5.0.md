# The independent check of links, relays and benches

A model that wrote none of them checked the link agent, the relay tree, benching, the log's copies, hand-overs after `begin()` and the new table lookups.
It used the recorders and the checker of [the last check](independent-check.md), which share no code with the product's checker.

**No run gave a wrong answer, or lost a commit or a notification.** The simulator found three bugs that stop progress, and they are fixed.

## What is promised, and how it was checked

| promise | check |
|---|---|
| P1 to P3, P5 and P7 | Every value and absence that Java, the Java client of 0.4.0 and Python got, against the commits that they were told of. |
| P4 and P6 | Each Java store's count of forwards, and every timestamp against the machine's clock. |
| An observer's change has one committed run | Receipts, as before. |
| A restart beside a dead node needs no operator, also with one old disk | One, two or all of the others restart. A commit of 200 keys must follow within 25 s. |
| An emptied one of the pair serves nothing with the benched node alone | The two are cut off from the rest, and clients reach them. |
| One command ends a power loss from which a node never returns, and one ends a bench | `node trust --all`, with `--lost` if `status` advises it. That commit must follow. |
| Workers go round an agent that dies or hangs | It is killed or paused, and that commit must follow. The one second was not timed. |
| An agent gives no worker more rights | By hand: a client's certificate through agents with the admin's and a node's, no certificate, and another authority's. All were refused. |
| A small batch survives the loss of its place in a segment | All nodes are killed, and the last two batches of all ten logs are zeroed. |
| A rolling upgrade from 0.4.0 works behind an agent | Node by node, with a fault after each. |

## On real processes

Five nodes of two loops, an agent and five or six recorders shared three cores of a busy machine, so the runs say nothing about speed, and each had few faults. Buckets of 4 MiB split throughout.

```sh
SLOWER=5 TLS=1 unshare --net journal/independent-check/fleet.py /tmp/a fleet 200 1 $BUILD $OLDER_BUILD    # or upgrade
```

| build | run | faults | commits | values and absences | result |
|---|---|--:|--:|--:|---|
| d11916d9 | TLS, old and empty disks, a long pause | 4 | 7,187 | 43,514 | Cut short, so it has no closing scan: the older recorder had no certificate, and the cores were swamped. No read was wrong. |
| d11916d9 | TLS, `trust --all`, `--lost` | 7 | 11,486 | 109,464 | Passed. |
| 4b797ffb | The upgrade | 6 | 16,983 | 129,189 | Passed. |
| 4b797ffb | A relay, lost batches, old and empty disks | 7 | 12,586 | 125,548 | Passed. The checker caught all 30 forgeries of this record. |
| 7e37dcc1 | A relay, 74,000 keys, and 140,000 lookups past RocksDB | 2 | 8,925 | 287,600 | Passed. |
| e0e1097b | TLS, a relay, lost batches, an old disk, and the agent's faults | 7 | 7,800 | 64,912 | Passed. |
| 68d71c84 | A relay, and 140 more stores | 2 | 4,524 | 35,888 | Passed. |

The first three relayed no report, although `nodes-per-relay` was 2. With five nodes, every first loop holds the control group and so relays for nobody. The script now starts a relay, and prints the counters that show it.

## In the simulator

Ordinary seeds seldom have two of the new mechanisms at once. So the shares were raised by hand: relays to 80%, loops and agents to 50%, disasters to 30%, and `ABSENCE` to 85% of the runs with faults.

| found | in |
|---|---|
| [A node that missed many splits never catches up](bugs/offer-outlives-its-answers.md) | 1 of 2,500 seeds |
| [Through an agent, a healthy node seems down](bugs/agent-calls-a-rebooted-node-down.md) | 4 of about 1,100 |
| [A slow voter with an empty disk is never waited for](bugs/slow-empty-voter-stops-beating.md) | The ordinary seed 179, which others reported |
| [Two false alarms](changed-tests.md#the-second-reading-for-050) of the simulator's own checks, both after a recovery | 6 of those 3,600 |

After the fixes for those seeds, 32 minutes of processor time on more of them found nothing, and nor did 900 on 68d71c84. `MeetingFaultsTest` also scripts a silent hub beside a control failover, a recovery without the hub,
a full disk in the pair, and a bench after the upgrade. Those passed at once, and have never been seen to fail.

## Not checked

- The gap between writes was not shown to act in these runs, nor were permits.
- A real power loss under the log's copies: a killed process keeps its unsynced writes.
- Small heaps, restores and recoveries on real processes, the standby, and the targets for speed.
