# Queues and indexes: details

Passages that [the manual's page](../../docs/ordered-work.md) leaves out or says more briefly, as of `30fd3a53`.

Rows are hashed, but a row's columns are sorted. Two recipes in `io.lhstore.client.recipes` build on that. Each spreads its columns over several rows:
16 by default, or the 1 to 1,024 that its first user asks for. That number is stored, and can't be changed. Give a queue about 128 for [hundreds of busy workers](../../docs/performance.md#serializable-transactions-and-queues).

## `DueQueue`

A crawl frontier, or any other work that falls due:

```java
DueQueue frontier = new DueQueue(store, "frontier");
frontier.add(url, Instant.now());                  // or add(tx, ...), with your other writes

for (DueQueue.Claim claim : frontier.claim(10, Duration.ofMinutes(1))) {
  byte[] page = fetch(claim.item());
  store.transact(tx -> {
    frontier.finish(tx, claim);                    // or putBack(tx, claim, tomorrow)
    tx.put(Key.of(claim.item()), page);
    return null;
  });
}
```

- An item stays until a transaction that finishes it commits. It has up to 32 KiB. Equal items stay apart, so keep a key for each URL that you have seen.
- One claim holds an item at a time. Once its lease has ended, the next claim takes the item ahead of the backlog. `finish`, `putBack` and `extend` of the old claim then throw
  `LeaseLostException`, which ends their transaction. `claim.claims()` tells an item that keeps killing its workers.
- `claim` is a transaction of its own, for up to 1,000 items. It gives fewer only if no more are due. It then has read every row, so sleep before you ask again.
- A claim takes the earliest items of one row. So the order is only near: under `bench queue`, 99% of the items come within 1.5 s of work of their place, or 3.5 s with 128 rows.
- Times are those of the cluster's timestamps, which a failover can put a few seconds ahead. Leave that much slack in a lease.
- Finished items don't slow later claims down. After a restart or a change of leader, the first claim from a row passes those of the retention time once.

## `Index`

- Only writers of the same term conflict. If several things share a term, such as a date, end it with what tells them apart.
- `list` takes any [range](../../docs/client.md#listings). It reads the group's rows in parallel, and merges them. A serializable transaction may use it.
- [Sweeps](../../docs/sweeps.md) that delete your data know nothing of its index. Keep the index in an [observer](../../docs/observers.md) if you use them.
