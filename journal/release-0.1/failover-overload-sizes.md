# Failover, overload and large inputs

*The runs and targets of the first release, as they were published. Current figures are in [the manual](../../docs/performance.md).*

These figures are from one run each, with five nodes and the generator on one 32-core AMD EPYC VM with one virtual
disk, which ran nothing else. No run had a wrong answer or a failed transaction. Each command prints its figures against its
targets, and exits with 1 if it misses one.

```sh
export LHSTORE_JAVA_OPTS="-XX:+UseZGC -Xms10g -Xmx10g -XX:+AlwaysPreTouch"    # a heap that grows stalls the generator
taskset -c 12-31 bin/experiments {failover,overload}" --server-cores 0-11 --peak 34000"
```

Without `--peak`, each makes a short search of its own.

## Failover

The crawl runs at 70% of the peak. A node is taken away for ten seconds and brought back, and the run goes on until it leads as many buckets
again. The targets are no transaction over 2 s, return included, and p99 within 50 ms again after 5 s. **On `308c7c8`, four of the eight figures
miss.** An earlier run of nearly the same code, at a higher rate, missed one.

| fault | 23,800 a second: longest | p99 back after | from return to healthy | 29,400, the earlier run: longest | p99 back after |
|---|---|---|---|---|---|
| pause a leader's node | **3.4 s** | 5 s | 10 s | **3.0 s** | 4 s |
| pause the oracle's node | **2.06 s** | **6 s** | 10 s | 1.6 s | 3 s |
| kill a leader's node | 1.4 s | 2 s | 29 s | 1.3 s | 2 s |
| kill the oracle's node | 1.6 s | **not for three seconds in a row** | 61 s | 1.6 s | 5 s |

The fault itself stops service for about a second. Longer waits are mostly a queue for the hottest row, which grows for as long as
the median transaction takes more than about 40 ms. So leave CPU to spare where nodes share a machine. In the last fault, p99 was 51 and 54 ms in two
seconds of the outage, after the first three. [The journal](../failover.md#with-a-resident-heap) has more.

## Overload

Offered 68,000 a second for 20 s, `308c7c8` committed 65,190, or 192% of the peak; the target is 80%. The longest transaction took 10 s.
At half the peak straight afterwards, p99 was 26 ms.

## Large inputs

`bin/lab sizes --memory 2GiB`, on `95e7beb`. The target is time that grows no faster than the input; the command allows 12 times
for 10 times the size, for noise. That version's heap was not yet [resident as a whole](../../docs/monitoring.md); a busy node of 2 GiB [now has 1.2 GiB](growth.md#steady-state).

| | at a tenth | at full size |
|---|---|---|
| 1,000 commits of one 64-byte value, one after another | 0.60 s | 4.21 s |
| 1,000 gets of one, each with a new snapshot | 0.19 s | 1.24 s |
| ten puts of 8 MiB | 0.13 s | 0.73 s |
| ten gets of 8 MiB | 0.06 s | 0.24 s |
| commit 100,000 keys of 64 bytes | 0.083 s | 1.02 s (**missed:** 12.3 times) |
| get them in one call | 0.14 s | 0.77 s |
| write a row of 1,000,000 columns, 1,000 a transaction | 0.80 s | 6.47 s |
| list it | 0.46 s | 2.76 s |
| scan 1,201,010 keys | 0.63 s | 3.82 s |
| verify them | 0.69 s | 6.46 s |
| kill all nodes after writing 400 MB, and restart until healthy | 3.36 s | 4.39 s |
| the largest node's resident memory | 813 MiB | 1,192 MiB |
