# Keeping sweeps and observers from the recipes' keys

An index's terms are columns, so the manual's rule for the column `content` [deleted the term "contents"](bugs/column-rule-deletes-index-terms.md). The fix has to hold for keys that 0.6.0 stored, and that its clients go on writing.
Only the chosen option was built.

| option | verdict |
|---|---|
| Move recipes to reserved rows, or to a table | Exact, but old clients write the old rows, and the two would not see each other's terms. Limited certificates name the old rows too. |
| A list of recipes in the cluster's table | Old clients and limited certificates can't add to it. |
| Look for the recipe's number of rows | Exact for a sweep's step. But a replica decides on notifications as it applies a commit, and a recovery hides deleted keys, both without reading another bucket. And an index that had lost its number would then lose its terms. |
| Filter in the workers | Old workers would not, and a worker can't tell a write from a deliberate trigger. |
| **Know the keys by their names** | One pure function, `RecipeKeys`, for sweeps, their repetitions, refills, backups and observers. |

## What the names cost

A user's key can have such a name, so the forms are as narrow as the stored layout allows. A queue's key needs its row *and* its column to fit, and a combiner's a column of 24 bytes. In 0.6.0 any row that began with `combiner:` escaped sweeps.
An index's column is free, so a row like `https://a/#index/page/2` is taken for one. Testing the term's hash doesn't help: for a small row number, nearly every term fits some number of rows.

So a sweep names what it has left, up to 8 recipes. We first meant to report a count, but one stray row would vanish among an index's million terms. The names also tell whoever deletes `tenant7:` that `tenant7:words#index` is still there.
An observer has no such report. `defineWithRecipes` hears everything.

A `Counter` is not covered. Its row is the user's, its sum is at the empty column, and its deltas look like any column of 16 binary bytes, such as a hash. They begin with a timestamp, whose first byte is a control character until 2039, so no printable column prefix reaches them.

## The upgrade

A node's sweeps spare the keys as soon as it runs this code, for stored rules too. Observers can't start so early: all replicas must derive the same notifications from one log.
So at feature level 7 the control group sets `spares_recipes` in a new version of the observers, which each bucket logs. The definitions stay equal, so an old worker's `define` still repeats them.
On three real nodes, with 0.6.0's client writing throughout, a term notified an observer until the last node was upgraded, and not afterwards. A rule of 0.6.0 then kept all terms.

A deletion that 0.6.0 finished is repeated after a recovery under the new rule. Recipes' keys that it may have taken without naming them are [in doubt](bugs/refill-revives-terms-of-older-sweeps.md).

Tables will put a prefix before the row. `#index` and `#queue` are found anywhere in a row, but `combiner:` only at its start, which must then mean the start of the user's part.

## The number of rows

An index whose number is gone looks like a new one, if its terms are all in named groups. [A full scan](bugs/add-across-purge-hides-items.md) at each creation had been tried, and outlasts the timeout in a large store.

| option | verdict |
|---|---|
| Explicit creation | Breaks every program's first start. |
| Sample each group as it is first used | 1,024 listings a group, for ever. |
| A copy of the number | Exact at any size, but 0.6.0 stored none. |
| A scan that gives up after 2 s | Exact in a small store. In a large one it finds an index with many groups, since those are spread by hash. |

The last two are built. Any opener that may write stores the copy, in a row that 0.6.0's sweeps spare as well. The copy is not used silently, since deleting the number is also the documented way to start afresh. It goes into the error instead.
A number that differs from its copy is checked against the terms, which finds out a guess that an old client has stored.

With 220 MB in the store, creating an index took 277 to 342 ms, against 26 to 40 before. Opening one took 0.8 to 1.2 ms, against 0.7 to 0.9.

Left: an index with few groups, all named, in a large store, which has lost both keys, or lost its number before any new client opened it. Only hours of scanning tell that from first use.

## Checked by another model

On real nodes, both new clients opened an index of 0.6.0 at a standby, where they can't store the copy. Python listed 3 MiB values from an index of 256 rows as fast as before. The slowest of 4,000 additions, each through a new `Counter`, took 0.21 s, against 0.26 s with 0.6.0's client.

`rewind --row-prefix t7:` left `t7:words#index` with a term for a page that it had removed, and said so. A second run with `--with-recipes` mended that. The command of 0.6.0 says nothing, so the upgrade step now names this case.

The changed older tests are as strict as before. Not tried: a backup during a backfill, and stores too large to scan.
