# Sharing a cluster: details

Passages that [the manual's page](../../docs/sharing.md) leaves out or says more briefly, as of `30fd3a53`.

Give each program a name, and call it batch if nobody waits for it.

## Who gets what

- **Batch work** runs at full speed on an idle node. While others send it over 20 reads and writes a second, all batch work gets about [`bulk-percent`](../../docs/settings.md) of its time. That shrinks to a fifth of
  it as the node fills. A large batch transaction then holds its locks for longer, so keep those small that write what others read.
- **An overloaded node** [holds back](../../docs/client.md#overload) the names that ask the most, to equal shares. The others are never held, though a full node answers them up to twenty times more slowly.

## Finding the culprit

| to learn | use |
|---|---|
| Who causes the load | `lhstore top --clients`, or the [console](../../docs/monitoring.md). `WAITING` is how many of a name's transactions and requests wait at a time. A node tells 128 names apart, and calls the rest `(others)`. |
| Who holds a key | `lhstore locks` shows the owner's name, and its `host/process`. So does the message of a call that times out waiting. `status` and `/health` warn after 5 s. |
| How to end that | `lhstore locks --abort START` rolls the transaction back, unless it has committed. Its owner gets a conflict, after which `transact` reruns. |
| Why a transaction was slow | `Store.builder().onSlow(threshold, listener)`. A `SlowTransaction` fits a tracing span, with a child for each of its `steps()`: a name, attempt, node, start and duration. |
