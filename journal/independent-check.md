# The independent check

A model that wrote none of the system checked 0.3.0 from outside, through the public clients and commands, and judged by the manual.
[Five checks](earlier-checks.md) came before this one, and [recovery](independent-check/recovery/README.md) had its own. New since then are changes, sweeps, chains of backups and erasure.

## Result

On 74999ba no run gave a wrong answer, or lost a commit or a notification: 260,004 commits, and 4,818,810 values and absences. **`outage` missed its limit for clean-up by a second.**
Four or five runs shared a machine with a load average of up to 85, so they say nothing about speed.

| run | faults | commits | values and absences | result |
|---|--:|--:|--:|---|
| `changes` | 20 | 64,563 | 2,067,177 | Passed, with 268 lists of 748,969 changes, the follower and the chain. |
| `sweeps` | 6 | 21,668 | 175,074 | Two deletions, two rewinds, an expiry and a backfill were right, with 9,010 keys written meanwhile. The run then **failed in the script**: its stop came after the sweep had ended. |
| The stop alone, with more keys and an earlier pause | 1 | 8,240 | 69,174 | Passed. It stopped after 4,378 of 144,000 keys. |
| `erasure` | 3 | 4,291 | 66,239 | Passed. |
| `all`, with Python | 13 | 35,372 | 921,099 | Passed. |
| `handed`, with Python and the crowd | 14 | 84,970 | 954,526 | Passed. |
| `twins` | 2 | 29,221 | 446,955 | Passed. |
| `outage` of 10 of 32 buckets | 1 | 1,788 | 27,144 | No wrong answer, but **the safe point was only 19 s past the loss**, and over 20 are demanded. |
| Recovery | | 9,891 | 91,422 | Passed. 2,212 acknowledged writes were lost, all as reported. |
| `misuse.py` | | | | Passed. |

Clean-up did go on in `outage`, and the same check gave 25 s on 4097cbb. The fifth check missed it too, with 18 s. Some reads waited for the lost buckets for up to a minute, and their
snapshots probably held the safe point. That is still not proven. Each of the other tools had also passed on an earlier commit, `misuse.py` but for the first finding below.

### During the work on 0.7.0

A model that had written none of it ran these once each, on four crowded cores, after the changes to take-overs and outcomes. All passed.

| run | faults | commits | checked |
|---|--:|--:|---|
| `lhstore chaos --loops 2`, 75 s | 12 | 1,844 | 14,854 reads |
| `lhstore chaos`, 75 s | 10 | 5,676 | 39,110 reads |
| `faults.py faults 100`, unchanged | 2 | 2,299 | 84,162 values and absences, and a restored backup |

The last is weak evidence: a drain took most of its time. No other scenario was run.

## Method

Five node processes of 512 MiB have buckets of 4 MiB, which split and move all the time, and 10 s of retention. Clients write down what they send and get. Meanwhile nodes are
killed (one, two or all), paused, cut off one way or both, drained, and restarted with empty and old disks, and workers die in mid-commit. No tool shares code with the product's own checker.

```sh
# As root, with JAVA_HOME at a JDK 25, and a Python that has the client. BUILD is an unpacked release archive. Each takes 2 to 6 minutes.
cd journal/independent-check
unshare --net ./changes.py /tmp/a changes 150 1 $BUILD
unshare --net ./sweeps.py /tmp/b sweeps 7 1 $BUILD
unshare --net ./erasure.py /tmp/c erasure 0 1 $BUILD
unshare --net ./faults.py /tmp/d handed 150 1 $BUILD    # or twins 60, outage 10, all 150
./misuse.py /tmp/e $BUILD 29100
./check.py /tmp/a 10 --doctor
```

| promise | how it is checked | tool |
|---|---|---|
| P1 to P7, observers, holds, scans in parts and full backups | As in [the fourth](earlier-checks.md#the-fourth-check) and fifth checks: every value and absence against the commits. | `faults.py` |
| Python and Java share keys, and a crowd of default stores gets right answers | Python workers and 160 stores with default settings join the record. The nodes' count of coordinated commits is not split by client. | `faults.py handed` |
| A snapshot with its changes is the later snapshot, each key once | Each list, from Java, Python or the command, must have exactly the keys that were committed between its snapshots, with the later values. | `changes.py` |
| A list is "too old" or whole, and a hold of deletions keeps it | Readers start up to 55 s back, with and without such a hold. Erasure runs every 30 s, so that compactions do drop the records. | the same |
| A follower ends equal to the store | Each round is such a list, and its copy is checked as a scan. It is killed and goes on from its last `complete` line. It must never end by itself. | the same |
| A chain restores its last link's snapshot, with what was pending | Three links under load, with a node killed during both incremental ones, and another while the restore loads. The restored scan joins the record. | the same |
| `delete` and `rewind` act on every older key that matches, and on no other | Rivals write the same keys, and a fault comes with the sweep's first change. Every key is judged, with near misses of both prefixes. `--dry-run` must count exactly. | `sweeps.py` |
| Expiry spares a key that was written meanwhile, and a dropped rule deletes nothing | Rivals renew keys at about the age of 8 s at which they expire. None may be absent early, and all that nobody renews must go. | the same |
| A backfill notifies every key that matches | Each run leaves a receipt, and the receipts must be exactly those keys. | the same |
| Nothing commits after a stop | A node is paused from before the stop until after it. | the same |
| Dead values and deleted names leave every file | Random marks in values of 40 bytes to 100 KB are searched for in all files. One node misses the deletions, and one restarts. The live marks must still be found. | `erasure.py` |
| Bad input, and broken or foreign links, are refused and change nothing | 72 command lines, among them times for `--at`, and nine broken chains. A moved chain's middle link must restore. | `misuse.py` |
| Recovery loses only what it reports | [As before](independent-check/recovery/README.md#the-record). | `recovery/run.py` |

## The check can fail

`--doctor` falsifies a real record in 30 ways, and `sweeps.py` and the recovery's judge falsify theirs in each run. Two bugs of `simulator/plants` were built into real nodes.

| planted bug | result |
|---|---|
| `sweep-takes-new-keys` | 225 wrong keys in the first round. |
| `changes-come-short` | **Missed at first**, probably because some hold always kept the deletions, and no compaction came. With a first minute free of holds and with frequent erasure, 48 changes were missing. |

## Findings

| finding | outcome |
|---|---|
| **`expire set --after 90` meant 90 seconds**, printed nothing, and began to delete at once. The manual's example is `90d`. | Fixed in 751220b: it demands a unit. |
| A follower that a fault has put more than a few seconds behind falls to the share of `bulk-percent`. Beside eight other readers and the backups, on a crowded machine, its rounds took 9 to 56 s for over three minutes, and about 1 s once it had caught up. | As documented. No line was wrong. |
| With `erase-millis` at 30 s, some deleted names were still in the tables 30 s after the safe point had passed them, and gone after 45 s. Values went in time. | At 120 s they were gone after 45 s too, in two runs, so the delay does not grow with the setting. The check now sets 60 s and allows no delay. |

One early run of `sweeps.py` is void: a node got a SIGTERM, which that scenario never sends. The machine was shared, and the sender was not found.

## Not checked

Speed and scale; separate machines, power loss and wrong clocks, so also expiry under those; TLS and S3; five replicas; the upgrade from 0.2.0; `recover` with a chain or beside a sweep;
joining a sweep after its command was killed; and the erasure of rolled-back values, of `spill/` and of `damaged/`.
