# One commit, step by step: details

Passages that [the manual's page](../../docs/internals/commit.md) leaves out or says more briefly, as of `30fd3a53`.

```java
store.transact(tx -> {
  Map<Key, byte[]> found = tx.getAll(List.of(alice, bob));
  tx.put(alice, minus(found.get(alice), 10));
  tx.put(bob, plus(found.get(bob), 10));
  return null;
});
```

The client runs the protocol, which is Percolator's. The *oracle* hands out timestamps. Each bucket has a *leader*, which
answers for its keys and copies every change to its followers. Timestamps are shortened here to three digits.

### A key that everybody reads

The leader's answers then name a number of *read relays*: one for each `hot-reads-per-second`, chosen by the key's hash. Clients and coordinators send their next gets to one of those.
A relay gathers them for 1 to 8 ms, and asks the leader once, at their highest snapshot. The answer says for which snapshots it holds, and the others ask again.
No answer is kept, so writers wait for nothing. The question is a request of its own, with its own two forwards. [Why](../shared-reads.md).

*Code: `ReadRates`, `HotKeys`, `SharedReads`.*

## Through a coordinator

A client can leave these steps to one node, its *coordinator*. It sends one request for its start and first reads, and one with
all its writes. The node runs the client's own code for them, so the locks, the primary and the commit record are the same, and a dead
coordinator's locks are settled like a dead client's. Its requests get a client's checks and rights, and its sending counts as their first forward.
[Thin clients](../../docs/internals/wire-format.md#thin-clients) always work this way, and the Java client [in a small, crowded cluster](../../docs/client.md#direct-or-coordinated).

One thing differs. A commit that was handed over may be repeated or delayed, so several copies of it can be at work, on different
nodes and in the client. No copy can know that the others have failed. So each one that gives up first has the primary roll back, and reports
what the primary answers: its marker stops every later copy, and if another copy has committed, so has this one. The client names the primary,
and can therefore ask for the outcome through any node.

## In one phase

`import` sorts its keys into *pages*, one for each bucket. The leader takes a commit timestamp itself, and logs the page as one command, with no locks. It leaves out each key that is in use,
may have changed since the page's start, or was read above that timestamp. So a late copy undoes nothing, and the importer writes the rest again, in the end by an ordinary transaction. Readers wait until the rows show the page.
