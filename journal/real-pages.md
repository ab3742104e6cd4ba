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
