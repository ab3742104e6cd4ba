# A queue and an index on hashed rows

A frontier in one ordered row had given 20 claims a second. There are two causes: every worker wants the same first columns, and every listing passes the deletions of all finished items.

## Finished items

Deletions stay for the retention time. Listings could already jump over those below the floor (`DeadSpans`), which does nothing for a busy queue.

| option | verdict |
|---|---|
| A stored head for each row | Not built. An item that is added with a past due time lands below it. Lowering the head needs every adder to read it serializably, and then passes all the deletions again. |
| Filing each item under the later of its due time and now | Not built. A backlog would lose its order, and a slow adder's commit could still land behind a cursor. |
| Rows by time | Not built. Arbitrary due times need a directory, which is a hot row. |
| Spans that know their last deletion | Chosen. The recipe needs no cursor, in any language, and every row that is used as a queue gains. |

A span that has just grown is of no use to a snapshot a millisecond older, which would then pass the whole row. So a span keeps the state that it grew from, and a few that are 2 s apart. A snapshot older than those passes everything, as before.

`bench queue --clients 200 --concurrency 200`, with one node and the generator on the same two cores, which other work also used. One run each, with 10 minutes of retention:

| | items a second | server CPU for a claim of ten and their ends | in listings |
|---|--:|--:|--:|
| Spans below the floor only | 1,730 at first, 760 over 80 s | 13.7 ms | 64% |
| Spans of recent deletions | 2,680, level | 4.5 ms | 43% |
| A heap of byte arrays for the staged keys, where all were sorted. Leases of 20 s, not 30 days. | 2,650 | 3.6 ms | 32% |

The wrong guess was that deletions were the whole cost. Half of what remained was copying and sorting the row's staged keys, up to 2,048, for a page of ten. The copying is still there, at 9%.

## One range for all that can be claimed

Refiling a claimed item under its lease's end is the usual way. But a dead worker's item would then wait behind the whole overdue backlog. A second listing for ended leases would double a claim's cost.
So claimed columns sort before waiting ones, by *falling* lease end. One listing from "now" in the first part to "now" in the second has the ended leases and then the due items. Running leases and future items lie outside
it, so claims don't wait for their locks.

## Workers that meet

Items go to the rows in turn, and so do claims. After a conflict a worker doubles the number of items among which it chooses, and each claim without one narrows that by a tenth. One claim in four goes to the row that was furthest behind.
Neither rule was measured by itself. A claim that finds too few in its row reads all rows, so that an empty answer means that nothing is due. That is why the default is only 16 rows.

The number of rows is stored. With a constructor's argument alone, a worker that was given a smaller number would silently never see some items.

## The rate

The aim was 10,000 claims a second from 200 workers on one machine, and **the default queue missed it on half of one**. Three nodes had ten cores and the generator six, with 10 minutes of retention, for 32 s after 12 s of warm-up.
No run slowed down as it went, and no item was lost or claimed twice.

| rows | items in a claim | items a second | claims with a conflict | places out of order, median and p99 |
|--:|--:|---|--:|---|
| 16 | 10 | 6,720; 7,600; 7,670 | 19% | 2,000 and 11,000 |
| 128 | 10 | 9,980 | 4% | 5,600 and 35,000 |
| 16 | 1 | 3,130 | 28% | 290 and 1,200 |
| 256 | 1 | 4,170 | 8% | 3,700 and 24,000 |

Each item is also finished and replaced in a transaction of its own, one after another, so a claim of ten is one of a worker's eleven transactions. Finishing a claim's items together was not timed, nor were more loops.
The p99 is five times the workers' items in hand, which suggests that rows drift apart, and that the rule for catching up is too weak among separate workers.

## The index

Terms are spread by CRC-32, which every language has. Dividing by ranges of terms would need splits, and rising terms would make one row hot. Since rows never split, 16 of them can't index 40 TB: groups, such as hosts, have rows of their own.

## Testing

The recipes block, so the simulator takes their steps itself, on the recipe's own `QueueColumn`. It writes a ledger in the same transactions, and each audit compares the two in one snapshot. `DueQueue` itself is tested on real nodes.

## The rules in detail, at 0.5.0

- A claim takes the earliest items of one row. So the order is only near: under `bench queue`, 99% of the items come within 1.5 s of work of their place, or 3.5 s with 128 rows.
- Finished items don't slow later claims down. After a restart or a change of leader, the first claim from a row passes those of the retention time once.
