# Real pages in the benchmark

**Problem.** `crawl`'s page is stored as 1.3 KB and has 3 links. A [sample of real pages](zstd.md) averages 212 KB, which LZ4 makes into 53, and has 103 links of 163 bytes. So the sizing described another load.

## The generator

| option | verdict |
|---|---|
| Ship the sample | 670 MB of other people's pages. |
| Random bytes, padded with repeats to a ratio | LZ4 and zstd would get the same ratio, and both would be too fast. |
| **Pieces of one generated text** | Chosen. New words alternate with repeats from up to 135 KiB back. The reach sets zstd's lead over LZ4, and the lengths set the ratio. |

The text gives 4.0 and 6.5 times, where the sample gave 4.00 and 6.44, and a test holds both within 3%. Packing a page took about 350 µs with LZ4 and 800 with zstd, against the sample's 294 and 707.

Only the means come from the sample. The log-normal sizes, the 1 to 205 links, and the four in five that stay within a site of 256 pages are guesses. No page is a hub.
A visit writes all its links again, as `crawl` does. A crawler that writes only those that changed does much less.

## The roofline

For one commit on three replicas. Its payload is 50 KB: the page as zstd leaves it, and the links. The measurement is one run of 40 s with 64 transactions at once, at 568 a second, with the generator and the nodes on four cores of a crowded machine.

| | floor | measured |
|---|--:|--:|
| The client's CPU: packing one page and unpacking one | 0.9 ms | 2.0 ms, of which zstd 1.1 |
| The network: in, to two followers, and the page that is read | 183 KB | not measured |
| The disks: the payload in each log, then the page and 13 KB of links once more | 288 KB | 378 KB |
| The nodes' CPU, estimated: 3 µs a link for sorted tables, and nine copies of the page through the kernel | 0.5 ms | 4.8 ms |

So bytes are near their floor, and the nodes' CPU is the gap: 15 µs for each key on each replica. By async-profiler, the loops take 39% of it, the compilers 14% (after 40 s of warm-up), staging rows 9%, the log 8%, flushes 7%, drains 7% and compactions 6%.
Within the loops it is the work for each key: routing, locks, and applying entries. That is the commit path, which is being rewritten, and nothing outside it stands out. **No gap was fixed here.**
At 200 commits a second, where batches are small, a commit took 9.3 ms and wrote 570 KB, since the log wrote 1.9 times its entries.

## The disk

The target was half of 0.6.0's disk, and zstd alone gave 0.73. One node on a tmpfs of 1.4 times its live data, with 40,000 pages, 80 commits a second for 7 minutes, and a retention time of 5 s. Single runs; means of the last 200 s.

| MiB | 0.6.0 | with zstd |
|---|--:|--:|
| Used, and the most | 3,470, 3,613 | 2,521, 2,624 |
| Value files | 2,756 | 1,695 |
| Tables | 450 | 619 |
| Used, over live data | 1.25 | 1.26 |
| Values moved for each one written | 2.8 | 3.5 |
| Requests refused for space; p99 | 11,018; 19 ms | 326,687; 111 ms |

The target of 1.2 times live data was not reached either. Three things are in the way:

- **Links don't shrink.** Half would need every part halved, and zstd takes only the pages to 0.62.
- **Links have grown.** Each now has a [footprint](keys-in-doubt.md) of 32 bytes, which explains about 130 of the 170 MiB. With a third of its bits set, it rules out little once several buckets are lost.
  Leaving it out above some 70 rows would save about 5% of the disk, and put more keys in doubt after a recovery. That was not tried.
- **A move takes space before it gives any.** The emptied file stays until the safe point has passed the move. With 60,000 pages on 1.3 times their live data, 400 commits a second filled the disk within 30 s, and in the next 100 s most seconds had no commit.
  That disk was far below the manual's rule. Refused transactions hold the safe point, but that is [the smaller part](bugs/tight-disk-stalls-writes.md).

Punching holes would end the last, since it frees what is dead at once and moves nothing. A prototype freed 88% of the dead bytes in place. An erased record is already a header and zeros, so the format could stay, and `Blanking` already finds such records safely.
It was [built later](punching.md).
