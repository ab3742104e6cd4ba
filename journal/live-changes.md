# Changing replicas and settings under load

## The problem

The manual advises five replicas, and only `init` could set that. A setting took 600 restarts.

## Replicas

Repair already gave a miscounted bucket the right number, a voter at a time. Four things stood in the way.

| obstacle | what we did | what lost |
|---|---|---|
| Every client unpacks placements by the `replicas` of its first table. | That field never changes, and `wanted_replicas` is new. Placements of another width travel unpacked, and are packed in memory. | A new packed form: nodes would keep two of each delta, for clients of 0.4.0. |
| Shrinking kept the first holders, whatever their zones. | It keeps the leader, and then goes by zone, mate and load. | Leaving it to the balancers, which copy. `LiveChangesTest` turns them off, and fails with the old choice. |
| Three control nodes beside five replicas bear only one failure. | Storage nodes fill both system groups up. Three are still chosen where only that keeps a majority out of one zone. | |
| A disk from when its bucket had one replica was a quorum by itself, and served a stale value after the growth to three. | With three nodes or more, such a replica waits for a confirmed table after a restart. Plant: `lone-replica-never-grew`. | Refusing to grow from one or two. |

Reports don't carry free space, so the order is refused only if many disks are nearly full already.

## Settings

The table has the values, and `Settings.get` looks there for those that are live. So restarts, joins and late copies of an order needed no code.
The risk is a part that keeps a value from its start, and `ArchitectureTest` refuses a constructor that reads one.

Timers of elections and leases are not live, since nodes must agree on them. Nor are limits of memory and disk, which each node lowers to fit its machine.

## Tried

Every fifth seed without a disaster changes the number and three settings under its faults, often before the last change is done. Seeds 0 to 299 passed, with 51 raises and 29 falls, and so did 142 more runs of such seeds.

Five nodes with TLS, upgraded from 0.4.0, shared two cores with a `crawl` of 0.4.0 at 60 a second. They went to five replicas with a node killed meanwhile, and back to three.
None of 47,433 checks was wrong, and `verify` found nothing. The longest commit took 4.2 s, on cores that were far overloaded. What growth costs a large cluster's p99 is not measured.
