# Giving the peers their best

**Problem.** A ratio against a badly set-up peer is worthless. PostgreSQL and etcd had to do the same logical work as
lhstore, be checked by the same code, and be tuned until more tuning stopped paying.

**How these were measured.** `bin/compare --systems S --rounds 1 --pages 100000 --concurrency 256 --warm-up 4
--seconds 5`, servers on 12 cores of a 32-core AMD EPYC VM, one run a line. The machine was shared with builds (load
average 5 to 20), and one unchanged setting gave 12,872, 17,553 and 19,289 a second. So a difference under about 20%
decides nothing, and these figures chose settings only; the comparison itself is in docs/internals/benchmarks.md.

## PostgreSQL 18.6

The start was the design study's settings, one stored function a transaction, and three more that can only help it:
pages compressed in place with lz4, no data checksums, and no checkpoint between the load and the run, so that it writes
no full-page images. A primary that has run for hours would pay for those.

| `crawl` | a second | CPU per commit | alone |
|---|---|---|---|
| 32 connections, pool as a queue | 11,126 | 583 µs | 1.6 ms |
| 64 | 12,896 | 627 µs | 1.9 ms |
| 128 | 13,872 | 596 µs | 1.9 ms |
| 64, `wal_init_zero=on` | 13,609, but p99 139 ms against 26 | 474 µs | 1.3 ms |
| 64, `commit_delay=200` | 13,788 | 502 µs | 1.7 ms |
| 64, `wal_sync_method=open_datasync` | 11,061 | 593 µs | 1.7 ms |
| **96, pool as a stack** (three runs) | 19,289, 12,872, 17,553 | 458, 566, 509 µs | 1.1, 1.5, 1.3 ms |
| the same, `commit_delay=200` (two) | 11,499, 16,988 | 604, 515 µs | 1.6, 1.4 ms |
| 160, `commit_delay=200` (two) | 16,516, 15,252 | 528, 592 µs | 1.4, 1.7 ms |
| 96, UPDATE first and INSERT if absent | 16,067 | 536 µs | 1.1 ms |
| that with pages not compressed | 15,282 | 561 µs | 1.2 ms |
| that with `shared_buffers=1GB`, compressed | 16,323 | 531 µs | 1.3 ms |
| that with `commit_delay=200`, 4GB | 18,297 | 465 µs | 1.2 ms |

- The pool's order was unfair at first. As a queue it sent each lone transaction to the coldest backend, which cost
  PostgreSQL about half a millisecond of idle latency.
- Wrong guess: that plain UPDATEs would beat upserts. They didn't.
- `commit_delay` looked like a gain in single runs and like a small loss in the two alternating pairs. It stays off.
- Huge pages were not tried: they need a setting of the whole machine.

The best number of connections depends on the workload, so `bin/compare` picks it by workload:

| | connections | a second | p99 | most retries |
|---|---|---|---|---|
| `hot` | **48** | 15,072 | 23 ms | 28 |
| | 96 | 11,654 | 156 ms | 138 |
| `hot`, load average 26 to 49 | 32, 48, 64 | 6,760, 7,585, 7,496 | 75, 89, 72 ms | 15, 21, 49 |
| `read` | 24 | 61,680 | 9 ms | |
| | 24, pages not compressed | 62,301 | 10 ms | |
| | 96 | 32,638 | 81 ms | |
| `read`, load average 50 to 56 | 24, **48** | 10,578, 38,603 | 51, 14 ms | |

For `read`, 24 connections kept only 9.6 of the 12 cores busy, so the choice is 48; it was not measured on a quiet machine.

With 512 transactions at once, PostgreSQL keeps that pool and the rest queue in the client, as a careful user would have
it. That is kinder than the design study, whose 512 connections halved it; `--postgres-connections 512` shows that case.

## etcd 3.4.16

This is conda-forge's newest, and Debian 12 has 3.4.23. The design study's figure (10,380 a second, 1 KiB pages) is from
3.5.16, so a current etcd is probably faster than what we measure; it was still well behind PostgreSQL there.

| `crawl` | a second | CPU per commit |
|---|---|---|
| default `backend-batch-limit` (10,000), 200,000 pages, 512 at once | 280 | 17,464 µs |
| 100 | 3,965 | 1,498 µs |
| 500 | 5,583 | 1,306 µs |
| 2,000 | 5,829 | 1,445 µs |

The first line would have flattered lhstore twentyfold. Our reading, not confirmed by a profile: in 3.4 each read
transaction copies the backend's write buffer, and a bulk load leaves that buffer large. The limit is now 1,000. At that
setting `hot` gave 2,887 a second (p99 1.9 s, one transaction retried 372 times) and `read` 13,385.

The adapter reads in one linearizable batch spread over the members, and writes to the leader in one conditional
transaction whose failure branch returns the new values, so that a retry is one round trip.

## Fresh data for every turn

Keeping all three systems loaded between rounds would save the loading time, but by our estimate needs over 50 GB at a
million pages, and lets one system's checkpoints and compactions run in another's turn. So each turn starts, loads,
waits until its servers are quiet, syncs the disk, measures, audits and deletes.

## PgBouncer, for 2,000 clients

PostgreSQL can't give 2,000 clients a backend each, so each gets a connection to PgBouncer, which shares 96 backends out by
transaction. PgBouncer has one thread, so three of them share a port, on the servers' cores. Debian 12 has version 1.18, which can't pool
named statements, and conda-forge has none. The call is therefore parsed each time, though the stored function's plans stay cached.
A newer PgBouncer would do a little better; the direct pool is its ceiling.

| `crawl`, 12 cores, 2,000 clients, trials of 10 s, in turns | a second within 50 ms | CPU a commit, µs | one at a time, ms |
|---|---|---|---|
| PgBouncer | 11,037, 9,131, 9,556 | 557 to 675 | 1.5 to 2.5 |
| lhstore 0.1.0, five nodes | 6,254, 6,368, 5,965 | 771 to 803 | 3.3 to 4.0 |

So in the user's shape the first release was slower than the peer that it beat threefold from two clients. Its search takes coarse steps
at that point, so its true limit lies between those figures and about 8,000.

## Running the comparison

`bin/compare` installs PostgreSQL 18 and etcd from conda-forge with micromamba. It then gives each system a turn in each
of three rounds: start on cores 0 to 11, load, wait until the servers are quiet, warm up, search, audit, delete. The
generator runs on the other cores. It prints a table, and leaves latency against load in `build/compare` as CSV and SVG. `seconds.csv` has each second of each open-loop run.
Only ratios within a round are comparable. `bin/compare --systems lhstore --rounds 1` gives one figure; `--help` has the rest.

A fresh virtual machine's first touch of each memory page is slow, which can double any system's cost at random. Fill and
free the memory once before you compare, for instance with files in `/dev/shm`.
