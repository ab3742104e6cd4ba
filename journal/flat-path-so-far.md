# What the first cuts in the commit path add up to

The aim is half of 0.4.0's cost for a commit. Four parts were worked on side by side, each within its present design. Together they are far from that.

## Method

b658f7cd and ab5e0725 in turn, on an otherwise idle machine of 32 EPYC cores. Three nodes of 4 GiB had six cores, and the generator sixteen:
`bench crawl --pages 200000 --clients 2000 --concurrency 384 --warm-up 20 --seconds 60`. Then one client made one commit at a time for 6 s. No answer was wrong.

| run | commits a second | p99, ms | servers' CPU a commit, µs | a lone commit, p50, ms |
|---|--:|--:|--:|--:|
| 0.4.0 | 15,563; 15,029; 16,104 | 42.0; 43.3; 38.9 | 312; 319; 291 | 2.80; 2.82; 2.80 |
| now | 16,452; 15,726; 16,947 | 38.9; 40.4; 37.4 | 289; 297; 274 | 2.85; 3.22; 3.10 |

The new code won each pair, by 5 to 6% of the rate and 6 to 7% of the CPU. That is less than the spread of either's runs. These are closed loops of a minute, not the sustained rate of three minutes.
**A lone commit became slower in every pair,** by 0.05 to 0.4 ms. The cause was not looked for. The log's new parity is the first suspect.

## Each part by itself

| change | of the servers' CPU | where |
|---|--:|---|
| Rows | about 4%, estimated from 14% of the rows alone | [flat-rows.md](flat-rows.md) |
| Entries decoded once, and replicas in an array | 1.8% | [bucket-path.md](bucket-path.md) |
| The engine without futures | 0 to 2% | [flat-engine.md](flat-engine.md) |
| Generated messages of our own, not merged | 6.7% | [wire.md](wire.md) |
| Several loops | a loss on four cores | [loops.md](loops.md) |

## What it means

Our wrong guess was that each part could be halved by itself, behind the present interfaces. Every part still takes and gives protobuf messages, an object or two for each key, and the same
hops between threads, and those are the cost. The bare program that needs 60 to 70 µs has none of them. So the next try should change what passes *between* the parts, in one piece: a whole
transaction's keys as one flat buffer from the socket to the log. It should also make fewer frames and syncs, where the kernel's third of the cost lies.

The generator of messages was held to a bar of 8%, set before its last measurement, since it is 1,200 lines that no library keeps for us. It is the largest single gain that was measured.

Running the two builds *at once* on separate cores, swapped after each run, gave pairs that agree within a few per cent. Runs in turn drifted by more than any of these gains.

## After the second try: 8dce560b beside 0.4.0

**The aim of half was missed.** A commit costs the servers 5 to 15% less than in 0.4.0, and the client 19 to 23% less. A lone commit takes about half as long.

b658f7cd and 8dce560b took turns, three times each, on an otherwise idle virtual machine of 32 EPYC cores. Each used its own generator. Every run made a new cluster with default settings,
and then ran these steps back to back. All `crawl` runs are closed loops. Every audit finished, no transaction failed, and none of 54.6 million checked answers was wrong.

```sh
taskset -c 0-5 bin/lhstore cluster up --dir /tmp/lh --nodes 3 --memory 4GiB
crawl() {
  LHSTORE_JAVA_OPTS="-Xms$1 -Xmx$1 -XX:+AlwaysPreTouch" taskset -c 8-23 \
    bin/lhstore bench crawl --pages 200000 --server-pids "$(paste -d, /tmp/lh/*/pid)" "${@:2}"
}
crawl 6g --clients 2000 --concurrency 384 --warm-up 20 --seconds 120
crawl 6g --clients 2000 --concurrency 384 --warm-up 8 --seconds 10 --coordinated false
crawl 1g --clients 1 --concurrency 1 --warm-up 4 --seconds 5
taskset -c 8-23 bin/lhstore import keys.jsonl     # a million small keys in scattered order, 17.1 MiB
```

The client's CPU is the whole generator's, from `/proc`, between its first and last lines of progress, over the commits between them. So it leaves out the load, the warm-up and the audit.
Each cell gives the runs in order.

| | 0.4.0 | 8dce560b | new over old |
|---|--:|--:|--:|
| **2,000 clients, 120 s:** commits a second | 13,011; 14,038; 15,061 | 14,518; 14,391; 17,222 | 1.12; 1.03; 1.14 |
| p99, ms | 60.2; 47.9; 46.8 | 47.9; 50.4; 40.4 | |
| Seconds with p99 over 50 ms | 41; 25; 15 | 19; 21; 5 | |
| Longest commit, ms | 181; 139; 164 | 118; 197; 132 | |
| Commits a second in the last 30 s | 10,355; 13,547; 13,796 | 13,593; 12,544; 16,594 | |
| Servers' CPU a commit, µs | 363; 341; 321 | 315; 324; 272 | 0.87; 0.95; 0.85 |
| Client's CPU a commit, µs | 291; 279; 263 | 224; 227; 202 | 0.77; 0.81; 0.77 |
| **Direct, 10 s:** commits a second | 9,501; 10,215; 11,798 | 8,877; 12,533; 10,439 | 0.93; 1.23; 0.88 |
| p99, ms | 70.7; 72.7; 63.7 | 71.7; 53.0; 60.2 | |
| Servers' CPU a commit, µs | 505; 494; 434 | 532; 369; 490 | 1.05; 0.75; 1.13 |
| Client's CPU a commit, µs | 540; 461; 397 | 448; 358; 398 | 0.83; 0.78; 1.00 |
| **One at a time, 5 s:** commits a second | 255; 228; 290 | 405; 658; 589 | |
| p50, ms | 3.55; 4.00; 3.22 | 2.24; 1.38; 1.50 | 0.63; 0.35; 0.47 |
| p99, ms | 10.3; 10.9; 7.9 | 6.7; 5.3; 5.8 | |
| Servers' CPU a commit, µs | 4,929; 4,482; 3,512 | 7,439; 4,866; 5,832 | 1.51; 1.09; 1.66 |
| Client's CPU a commit, µs | 1,196; 2,093; 1,106 | 884; 748; 797 | |
| **`import`,** with the command's start, s | 5.95; 6.99; 6.10 | 5.76; 4.65; 5.19 | 0.97; 0.67; 0.85 |
| The machine's cores waited for the host's, s in the whole run | 46.0; 18.3; 1.5 | 91.5; 43.5; 1.3 | |

- The host disturbed the first two pairs, and the new code's runs more. Only the third pair was quiet. The two builds' ranges of rate and server CPU overlap, though the new one won each pair.
- **Direct commits show no gain on the servers.** The new code lost two pairs of three, the quiet one among them. This is the path that large clusters take. Ten seconds right after a heavy load are a poor measure of it.
- **With one commit at a time, the servers used more CPU in every pair:** 3.0 to 3.4 cores against 1.0 to 1.3. That includes whatever the earlier steps left them to clean up. These runs don't tell the two apart.
- The last 30 s were slower than the whole in all six runs, so two minutes may overstate the sustained rate. Three did not fit in the time that we had.
