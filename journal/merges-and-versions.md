# Merge functions, and versions of a key

**Problem.** A model tester could not add 0.25 through a combiner, and kept a page's versions in columns whose trimming fetched every old body.

## Merge functions

Nodes read a combiner's records, to check a limited certificate's rights to each key in them.

| way | for | against |
|---|---|---|
| Any function on the eight bytes of an amount | No new format | No sets or sketches, and a worker for sums would silently add the bits of fractions. |
| **Operands with a length, behind a mark** | Any value up to 16 KiB. A worker of the other kind fails at the mark, and loses nothing. | Nodes of 0.6.0 refuse such a record to a limited certificate. |

Queues, folds and their halving are shared by both kinds. A fold now also ends at 8 MiB of records, since a function may keep all that it is given.

## Versions

| way | against |
|---|---|
| The newest at the key, older ones beside it | A put fetches the last value, or writes each twice. |
| Columns named by a time | Concurrent puts don't conflict, so there can be too many, in another order than their commits. |
| **Columns named by a count** | A put lists the names first, and a get takes two round trips. |

Neither recipe has been timed.
