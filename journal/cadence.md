# Entries and syncs in step

## The problem

Entries, appends and acknowledgements were a tenth of a `crawl` commit's CPU, and the log another eighth. A bucket makes an entry in every turn, though its node syncs only in every third.
If all leaders proposed at once, and all nodes synced a moment later, there should be a third of the entries with no more waiting.

## What was built

Time is cut into *bars* by the time of day. A bucket made one entry in a bar, and the sync began 30% into it. [The patch](cadence-entries.patch) has all of that.

Three nodes on six cores, 2,000 clients, switched every 1.5 s within a run, eight times each. CPU is in µs a commit. The host took about 3% of the time.

| bar | 384 at once: a second | loops | log | syncs a commit | 600 at once: a second | loops | log |
|---|--:|--:|--:|--:|--:|--:|--:|
| None, and no spacing | 11,305 | 134 | 31 | 0.10 | 14,869 | 123 | 24 |
| 2.5 ms | 12,424 | 140 | 26 | 0.07 | 13,902 | 128 | 21 |
| 3.5 ms | 12,637 | 142 | 24 | 0.06 | 13,975 | 127 | 19 |
| 5 ms | 12,190 | 143 | 21 | 0.05 | 14,510 | 129 | 18 |
| 7 ms | 11,428 | 143 | 19 | 0.04 | 12,686 | 128 | 16 |

**Holding entries gained nothing:** the loops used more, as two timers in each bar made more turns. We guess that commands come in waves already, each set off by the end of a sync. We did not count the entries.

Thin loops gain from the syncs alone. Three processes of five loops, at 4,000 direct commits a second through a link agent, in the same way:

| bar | loops | socket threads | log | all, with the rows' writes | syncs a commit | p99 of a second, ms |
|---|--:|--:|--:|--:|--:|--:|
| None | 252 | 119 | 259 | 680 | 1.78 | 46 |
| 7 ms | 225 | 126 | 117 | 522 | 0.56 | 53 |
| 10 ms | 241 | 139 | 101 | 538 | 0.40 | 54 |

## What was kept

One sync in a bar of 4 ms, or of 8 where cores are short. It replaces [a spacing in proportion to the pressure](thrift.md), which undid itself: spacing makes a thin loop less busy, and so lowers the pressure.
A bar therefore outlasts its cause by 0.4 s.

That common bars wait less than unaligned ones is reasoned, since a commit waits for the last of up to three syncs. The two were not timed against each other.

The bars of 4 ms [were later removed](batching.md).
