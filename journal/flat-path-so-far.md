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
