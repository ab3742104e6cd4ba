# Freeing dead values where they lie

**Problem.** The cleaner emptied a file by moving its live values. On a tight disk it moved three bytes for each that was written, and [a move takes space before it gives any](real-pages.md#the-disk): the old file stays for a retention time.
So the manual asked for 1.5 times the live data. The target was 1.2, and half of 0.6.0's disk for real pages.

## Options

Only the winner was built. The figures for the others are arithmetic, for values of 33 KB.

| option | verdict |
|---|---|
| Erasure's pass, but more often | It reads every live value. At a pass for each 12% of garbage, that is eight bytes for each one freed. |
| Take all that the tables don't point to for dead | It reads no value. But whatever a survey misses would be lost, and a mend gives old addresses to new versions. |
| **Read only what may be dead, and look each record up** | Kept. A survey gives the newest values' places, and `SEEK_DATA` what has been punched. Both only spare work: a record goes if it is sound and `LiveValues` finds it dead, as in erasure. |
| Leave each dead record its header | A page stays for each value that ever died: 12% of the dead bytes, without a bound. |
| **Join dead neighbours into one erased record** | Kept. At most a page stays for each live value. The format is the same, and so is the list that makes a torn write safe. |
| Save what each file takes with the rows | Not needed: `statx` says it, also after a copy that filled the holes. |

Moves stay for values under 8 KiB, for ranges that are half dead on a disk with room, and for files that are three quarters dead. So the plain `crawl` runs as before.
Only ext4, XFS and tmpfs are punched. btrfs is known to keep a whole extent while a page of it is used, and the cleaner would count space that it had not won.

The value files have no parity, so none has to be renewed. The scrub rests between calls in the middle of a file, and [finds its place again](bugs/salvaged-value-file-ends-node.md) if records were joined across it.

## Results

One node, 60,000 real pages, 120 commits a second for ten minutes, and a retention time of 5 s, by [punching.sh](punching.sh). Each disk was 1.2 times the first live data plus 512 MiB, of which 128 were the reserve.
These are single runs, with means of the second half. No answer was wrong. The machine's 32 cores were crowded, so trust the bytes.

| MiB | 0.6.0 | zstd, moves | zstd, punching |
|---|--:|--:|--:|
| File system, and its size | tmpfs, 5,520 | tmpfs, 4,090 | ext4, 4,089 |
| Live data | 4,299 | 3,078 | 3,059 |
| Used, and the most | 5,087, 5,395 | 3,704, 3,953 | 3,611, 3,741 |
| Value files | 4,044 | 2,485 | 2,282 |
| Tables | 706 | 962 | 977 |
| Values moved for each one written | 2.9 | 3.3 | 0.2 |
| Requests refused for space | 64,247 | 496,525 | 0 |
| Load average | 100 | 99 | 60 |

**Half of 0.6.0's disk was missed: it is 0.71.** The live data itself is 0.71 of what it was, and 0.6.0 also gets by on 1.2 times, if it may refuse writes. By the manual's rules, 1.2 against 1.5, it is 0.57.
Value files are at 0.56. The rest is in the tables: links don't shrink with zstd, and their footprints have made them larger.

With the default retention time of 60 s, 30,000 pages and 200 commits a second for seven minutes, both on a tmpfs of 3,400 MiB and at the same time, at a load average of 64:

| | moves | punching |
|---|--:|--:|
| Used, and the most, MiB, for 1,630 of live data | 3,197, 3,307 | 2,707, 2,896 |
| Seconds with no commit, of 420 | 32 | 0 |
| p99, ms | 9,437 | 32 |
| The node's CPU for a commit, with refusals, ms | 4.8 | 3.7 |

In 45 s of that, the thread that cleans took 0.55 ms a commit for punching, against 0.25 for moves, and compactions 0.64 against 1.75. So the manual asks for twice the writes of a retention time, where it asked for three times.

## What went wrong

- **The first version punched one range's own files,** as a move does. A store that has grown has files of several widths over each shard. Each width got its own survey, and narrow files looked full, since the wide ones held their live values.
  Moves had hidden that by removing the wide files. The cleaner fell 400 MiB behind, and 42 of 600 seconds had no commit. A pass now takes all files within its range, with one survey.
- **Moves need no second look, and punching does.** A retired file is freed when the floor passes. A pass must leave what snapshots still read, and once writes are refused, nothing would start another. So the floor starts it.
- A first draft tracked each file's durable length, so that no joined record would reach beyond it. But a record is punched only once what replaced it is flushed, so it is durable itself.

## Tested by another model

It found [two ways in which a full disk stayed full or busy](bugs/punching-leaves-full-disk.md), and [two in which a salvage ended the node](bugs/salvaged-value-file-ends-node.md), but no loss.
`PunchingModelTest` passed 100 seeds. [punching-power-cuts.sh](punching-power-cuts.sh) cut the power of one node with one replica, 12,000 real pages and a disk of 1,250 MiB, at a load average of 45 to 80:

| | cuts | of those with a list of blanks on the disk | checks | wrong, or damage |
|---|--:|--:|--:|--:|
| XFS, with a backup, before those fixes | 3 | 2 | 920,031 | 0 |
| XFS | 10 | 1 | 620,856 | 0 |
| ext4 | 15 | 9 | 1,080,313 | 0 |

Erasure ran with a deadline of a minute, so some of those lists were its own. A cut is a shutdown of the file system, which tears no sector. The disk filled under the backup, and on ext4 while the node was restarted every 13 s. There it had room again once it stayed up.

## Not measured

Fragmentation over weeks, the space that it needs on XFS, and a disk that is mounted with `discard`, where many small holes might slow the log's syncs.
