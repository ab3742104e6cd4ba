# A standby cluster: details

Passages that [the manual's page](../../docs/standby.md) leaves out or says more briefly, as of `30fd3a53`.

## Set it up

Create an empty cluster with room for the data. Its numbers of nodes and buckets need not match the source's. Its nodes should reach each node of the source. One that can't asks through another.
Give all `standby` commands to the standby.

If the source has TLS, put its `admin` folder at one path on every node of the standby and where you run the command, and add `--source-tls DIR`.
To change the source's addresses or that path, run `start` again. Nothing is copied twice.

Until the first copy is whole, the standby serves no key, and the source keeps old values for it, as for a backup. That copy starts over if the sites are apart for 30 minutes.
After it the source keeps a [feed](../../docs/feeds.md) named `standby-…`, and the sites may be apart until that ends, which is after 7 days as a rule.

## While it follows

| at the standby | |
|---|---|
| Writes, observers, sweeps, feeds, backups | Are refused. Use the source. |
| `status` | Shows the lag. It is not healthy during the first copy, or when it is over a minute behind. |
| `standby status --json` | Has `state`, `source`, `timestamp`, `lagMillis`, `trouble` and `sweeps`. |
| The [metric](../../docs/monitoring.md) `standby_lag_seconds` | Has the alert `LhstoreStandbyBehind`. |

Crashes, splits and moves on either side only add to the lag. But it **stops** for good, and says why, if either cluster is [recovered](../../docs/recovery.md), if the source is restored into, or if its feed ends or is dropped.
It then keeps its snapshot. While that stands still, so does its clean-up, as `status` says. Promote it, or run `standby abandon`, which drops all its keys, and start again.
Buckets that its own recovery has rebuilt may lack a part of that snapshot, as after any recovery.

## When the source is lost

3. Restart your workers with the standby's addresses and certificates.
4. Set up again what is not copied, and take a full backup.

It is an ordinary cluster now, and never asks the source again. It has every transaction that committed before that snapshot and none after it, and issues only later timestamps.

| | after the promotion |
|---|---|
| [Observers](../../docs/observers.md) and their pending notifications | Are as in that snapshot. No handled notification comes again, and none is lost. |
| [Sweeps](../../docs/sweeps.md) and expiry rules | Are not copied. `promote` names those that were running. A key's age counts from when it was copied. |
| Feeds, cursors, holds and chains of backups | Are the source's alone. Readers of changes start again from 0. |

## What it costs

The standby reads each changed key from the source about once a second, and at the same time lists all pending notifications. So a large backlog of an observer adds to the lag.
So does little memory: a node of 512 MiB copies for 2 buckets at a time, and one with the full default of [`backlog-bytes`](../../docs/settings.md) for 30.

A promotion takes back what had been copied of the next snapshot. That is a second's writes as a rule, but much more during a long catch-up, so the cluster serves meanwhile.
Gets, commits and listings of a row work at once. Wider scans, the source's notifications, sweeps and clean-up wait while `standby status` says that it is still taking back.

| | measured | how |
|---|---|---|
| The lag beside 600 `crawl` transactions a second | p50 0.8 s, longest 1.1 s | 100 samples of the metric in one run. Two clusters of three nodes and the load shared three busy cores, with no delay between the sites. |
| The lag with a round trip of 80 ms between the sites, and an observer | longest 1.7 s | `StandbyFaultsTest`, in simulated time, with a light load |
| `standby promote` with the source gone, the command's start included | 2.0 s and 2.8 s | One run each, on the same cores, with under 100 MiB of data |
| The same in the middle of catching up on 120,000 new pages of `crawl` | 7.8 s, and about 80 s more of taking back | One run, with all nodes on two overloaded cores |

The lag at a source's peak, the cost to the source, and the times for large data have not been measured.
