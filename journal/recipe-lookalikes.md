# Telling recipes from keys that only look like them

[Knowing recipes by their names](recipe-keys.md) let a stranger's URL [hide a page](bugs/page-named-like-a-term-is-skipped.md), and left [counters](bugs/expiry-lowers-a-busy-counter.md) out.
Stored recipes must read as before, beside programs of 0.7.0. Only the chosen options were built, and nothing was timed.

## Indexes

A stranger chooses rows, and not columns. A queue's and a combiner's keys need a column of their own form, so only an index's terms are in question.

| option | verdict |
|---|---|
| Reserved keys for new indexes, and a closed list of old ones | The list takes a scan of the whole store. A program of 0.7.0 could still create an index, whose terms a rule would then delete, or would open a new client's index as empty. |
| Refuse to write such a row | A stranger could then make an observer's run fail for ever. |
| Notify of all terms, and filter in the worker | A run for each term, and old workers don't filter. |
| The leader looks the index up at each prewrite | It would cover every writer. But its verdict must go into the log and through splits, on the busiest path. Not tried. |
| **Whoever can read looks for the index's number of rows** | No stored key changes. |

A sweep's step reads the number and its copy. So does a commit that writes such a key. Replicas can't, so the commit adds a *voucher*: a trigger with no observer's name, which notifies just those that pass over the key.
Triggers by name would need a fresh list of observers, and would miss one that is defined during the commit. Vouchers need feature level 8.

A wrong guess: a sweep's own commit would vouch as any other. But a node's engine learns the feature level only from other nodes' answers. The test on one node showed that, and the step now vouches itself.

Left:

- An import does not vouch, since an export has an index's terms before or after its number. Nor do clients of 0.7.0. A backfill reaches their pages.
- A recovery hides deleted keys by name. A deleted lookalike is back until the deletion has been repeated, and a refill from an older backup loads it.
- An index that has lost both records has ordinary keys, until its next writer stores the number. The first design rejected the lookup for this. But that takes two deliberate deletions or two lost buckets, and hiding a page took only a URL.

## Counters

| option | verdict |
|---|---|
| Mark new additions' columns | Stored counters and old clients have no mark, and an old client's fold removes it. |
| Spare counters for ever | A rule for idle hosts would leave them all. |
| **Know the row by its form, and expire it whole** | Every release writes 16 bytes that begin with a timestamp, and values of 8 bytes. A user's row of just that form is kept while any of it is young, and loses nothing. |

Left: a recovery and a refill judge single keys. They now keep all that look like additions, for the next pass to judge. But the sum that 0.7.0 folded into the empty column looks like any value, and is left out if it was due by its own age.
A counter with over 25,000 unfolded additions expires in several transactions.

## What a tester showed

A model tested this on real processes, and found [one race](bugs/expiry-takes-a-sum-beside-an-addition.md). These stay open, and `MistakenRecipesTest` has them:

- After a refill, 9 of 12 deleted lookalikes were back, and 8 of 12 busy counters had lost the sum that 0.7.0 had folded. To load every 8-byte value of an empty column instead would bring back expired keys.
- A rule deleted the terms of an index without its number, which 0.7.0 spared. An index of 0.6.0 has only one record, so one lost bucket is enough.
- So it did for a sound index whose name has `#index/` four times, since only four places in a row are tried as the name's end. Letting a row with more places go by its name mended that (4c864d2b), and was undone: a stranger's URL could hide a page again, which `test_recipe_upkeep.py` forbids. An index's name is the user's own choice. To try all places could cost 9 MB of reads for one URL.

An observer of 0.6.0 is silenced for recipes' keys by any restore, also from a backup of the upgraded cluster (`ObserverCatalogTest`).
A certificate whose prefix reaches past `#index` can't read the number, and so does not vouch. That has no test.
