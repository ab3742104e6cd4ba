# Deleting, rewinding and expiring many keys: details

Passages that [the manual's page](../../docs/sweeps.md) leaves out or says more briefly, as of `30fd3a53`.

Four commands act on all the keys that match. Each starts a *sweep*: a job in which every node goes through the buckets that it
leads, and acts on their keys by small, ordinary transactions. So [observers](../../docs/observers.md) and [`changes`](../../docs/changes.md) see what it does.

| command | does |
|---|---|
| `delete [--row-prefix P] [--column-prefix P]` | Deletes the keys. |
| `rewind --to TS [--row-prefix P] [--column-prefix P]` | Puts them back as that snapshot has them. |
| `expire set NAME --column-prefix P --after TIME` | Adds a rule that deletes keys which were last written longer ago. It takes `--row-prefix` too. |

The first three need at least one prefix, and an empty one is refused. With `--dry-run`, each only counts the keys, so run that first.

Under TLS they need the admin certificate.

## What is promised

- **When it is done, it has acted on every other key that matches,** through any crashes, splits and moves. It waits for a bucket that has no quorum, and does the others meanwhile.
- **Once a stop has returned, nothing more of it commits,** even on a node that was paused or cut off.
- **It is not atomic.** Readers see some keys changed before others, even within one row. A sweep that is stopped or fails leaves what it has done.

A sweep's transactions conflict and take turns like any others, with yours and with other sweeps'.

No sweep touches the [reserved rows](../../docs/client.md#limits-and-settings). It changes a [combiner's](../../docs/observers.md#combiner) queues only if its row prefix begins with `combiner:`.
Additions that a rewind puts back are folded again.

## Watching and stopping

The command waits for the end, but the sweep goes on without it. Running the same command again joins that sweep, and says when it began. Up to 8 sweeps and 16 expiry rules can run at once.

`DONE` is the share of the hash space that all nodes have finished. A stop takes about 4 s, and the waiting command then exits 2. The final count is exact, except for work that was lost with a bucket.
If a bucket gives no count within 4 s more, a stop shows a lower bound, such as `917540+`. A [recovery](../../docs/recovery.md#sweeps) may stop or repeat a sweep.

A sweep passes over all keys of the cluster, whatever its prefixes, but reads no large values. A rewind reads only what has changed. Three idle nodes delete a million small keys in about 8 s, and
rewind them in 16 s. Nodes that serve transactions give sweeps only [`bulk-percent`](../../docs/settings.md) of their time, and do about 2,000 keys a second each. [The method](../sweeps.md#speed).

## Undoing a bad release

```sh
lhstore hold create release-7 --for 2d     # prints a timestamp, as `hold list` does later
# Deploy the workers. If they turn out to be bad, stop them, and then:
lhstore rewind --to TIMESTAMP --column-prefix links: --dry-run
lhstore rewind --to TIMESTAMP --column-prefix links:
lhstore hold release release-7
```

Each changed key gets its old value back, or is deleted if it had none. That undoes all writers, not only the bad ones, and brings back keys that `delete` or expiry has removed since.

A running rewind keeps its own snapshot. `--to 10m` names another snapshot each time, so to join such a rewind, use the timestamp that `lhstore sweeps` shows.

If any bucket lacks the history or awaits its data, the command exits 2 and changes nothing. A restore or a recovery can end the history even under a hold.
If a recovery comes during a rewind, the rewind goes on. It fails only if a bucket had no survivor, and then after it has done all the others.

## Expiry

| command | does |
|---|---|
| `expire set NAME ...` | Adds the rule, or replaces the one of that name, and returns without waiting for its first pass. |
| `expire list` | Prints each rule's name, time, column prefix and row prefix, with tabs between them. |
| `expire drop NAME` | Removes it, and returns when it can delete nothing more. Exit 1 if there is none. |

A rule makes a pass at once, and then one every tenth of its time, at least daily. A key stays readable until the first pass after it is due. Any write makes a key new again,
even one that races with the pass. Reading it does not. A bucket without a quorum holds up only its own keys and those that its transactions have locked. The rule then shows as running, with a count that stands still.

A key's age comes from its commit timestamp, and the present from the clocks of most live machines. So one wrong clock expires nothing early. One that jumps ahead does put
[timestamps](../../docs/promises.md) ahead, and keys that are written then expire that much later. While only one machine of several is live, nothing expires until another is back or the dead nodes are removed. `status` says so.

## From Java

`run` is `start` and then `await`. There are also `list`, `stop`, `expiryRules` and `dropExpiryRule`.
