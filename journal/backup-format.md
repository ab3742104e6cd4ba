# A backup is export's format, in checksummed parts

Superseded by [backup.md](backup.md) and [backup-wholeness.md](backup-wholeness.md).

**Problem.** A backup must be one snapshot, taken under load, and fit an empty cluster of any size. A damaged or partial one
must be refused before anything is written.

| option | for | against |
|---|---|---|
| RocksDB checkpoints on each node | Parallel, and fast. | Not one snapshot unless locks are resolved across nodes. Tied to the placement and the disk format. Not built. |
| A scan into length-prefixed binary | No base64. | A second codec beside export's, and unreadable without lhstore. Not built. |
| A scan into gzipped JSON Lines (chosen) | One codec, one loader. `zcat`, `jq` and `sha256sum -c` work on it. | All data passes through one client. Base64 and gzip cost CPU on binary values. |

Parts are compressed four at a time. `SHA256SUMS` is written last, and the manifest that it covers counts the parts, so a
cut-off list of sums is caught too.

**Measured** once each, on three nodes of 4 GiB on one 32-core machine that other work kept at a load of 40 to 60. Wall
times are therefore upper bounds. Each includes about 1 s of start-up. Wall time / the command's user CPU time / its peak
memory:

| command | 100,000 keys, 13 MiB | 1,000,000 keys, 130 MiB | 40 random values of 8 MiB |
|---|---|---|---|
| `import` | 3.2 s / 5.2 s / 184 MiB | 13.0 s / 12.3 s / 384 MiB | 9.7 s / 4.1 s / 834 MiB |
| `export` | 1.9 s / 2.7 s / 123 MiB | 4.6 s / 3.7 s / 141 MiB | 4.0 s / 3.3 s / 629 MiB |
| `backup` | 2.4 s / 3.4 s / 154 MiB | 5.2 s / 6.8 s / 411 MiB | 7.9 s / 19.3 s / 781 MiB |
| `restore` | 5.3 s / 5.1 s / 187 MiB | 11.3 s / 13.7 s / 418 MiB | 7.2 s / 6.6 s / 868 MiB |
| `verify` | 1.9 s / 2.8 s / 182 MiB | 4.1 s / 4.9 s / 540 MiB | 4.9 s / 3.2 s / 1,864 MiB |
| `scan`, before the fix below | 2.0 s / 2.7 s / 122 MiB | 7.3 s / 5.1 s / 132 MiB | 27.0 s / 19.0 s / 10,680 MiB |

The worst gap was `scan` of large binary values: each went from bytes to characters to a string and back, with a decoder
error every few bytes. Escaping bytes to bytes brought it to 12.0 s / 9.3 s / 1,529 MiB, for 850 MiB of output.

**What this does not solve.** At the 25 to 40 MiB/s above, the six hours that a snapshot may stay open are under 1 TB
(extrapolated). A 40 TB file needs many clients that each copy a range of hashes at one timestamp, and incremental backups.
The parts don't depend on one another, so the format allows the first.

**Order.** Eight batches commit at once, so two lines for one key could land in either order. The loader remembers the keys
in flight, and drains before it takes one of them again. A file without repeats never waits.
