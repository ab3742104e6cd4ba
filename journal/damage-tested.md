# Damage and upgrades, tested by another hand

A model that had written none of [mending](mending.md), [the scrub](scrub.md), [the parity](damaged-logs.md) or [the upgrade rule](one-release-back.md) read them, and ran clusters of three to five real nodes.
The builds were 45976274 and the few commits after it. The machine was overloaded, so nothing was timed.

## Damage

| promise | what was done | result |
|---|---|---|
| No wrong value, no deleted key back, never "absent" | Python clients checked each get, listing, scan, `changes` and old snapshot against their own commits. Bits flipped in tables and value files during kills, pauses, drains, splits and backups. | With TLS and two bad disks of four: 123 flips, 3,774 commits, 110,000 gets. With all four bad: 288 flips, 3,762 commits, 112,000 gets. No wrong answer and no lost key. |
| Damage costs only what is damaged | After a kill of all nodes: all tables of rows, or all value files, of one node deleted; values of 8 MB damaged on two nodes of 512 MiB; a bit in each manifest, segment and `LOG_END`. | Every key was right, and no folder was set aside. A chain of backups across all that restored the same keys. |
| A key with no sound copy is an error that names it | Three keys damaged on all replicas, then a restart and a move. | `get`, `list`, `export`, `verify` and both kinds of backup named one. `--skip-unavailable` left them out, but blamed a lock: that is fixed. |
| The last copy is never discarded | Two replicas damaged in one key, and the third behind. | **[Lost](bugs/offer-clears-last-sound-copy.md).** Fixed, but not across a split. |
| A read gets that part from another replica | A bit on the first upgraded node. | **[Not until a second is upgraded](bugs/damaged-leader-keeps-leading.md).** |
| Recovery | Two disks lost under load, and a bit on the survivor. | It finished, and only that key was lost, by name. |
| A full disk | Bits on a node with 12 MiB free, 8 MiB, and none. | Scans were right, and it healed. It led nothing, so a full leader was not tested. Once `verify` had not ended after 30 s, and worked when room was back. |
| Erasure | Damaged keys were deleted, three of them with no sound copy. | After 80 s of a 60 s deadline, no file had their names or values. |
| Observers | `bench index` with 64 KiB for notifications, 58 flips and restarts. | 3,000 checks, none wrong. I did not confirm that a flip hit the shelf. |

A backup that fails at a lost key keeps its hold for `--resume`. Until that ends, `status` still calls the key lost, though it has been written again.

## Releases before the last

| case | result |
|---|---|
| All nodes of 0.3.0 stopped, and started on the new release with one gone for good | The groups wait for `node trust`, as `status` says. Then the counts of keys, the hold and the expiry rule were right, and the level rose to 5 once that node was removed. |
| 0.4.0 held at level 3 by a dead member, upgraded node by node under 0.4.0's load | The level rose to 4, and to 5 when that member came back upgraded. 21,051 checks of the crawl, none wrong. `chaos --load-only` checked 57,390 reads, but can't make its last check beside a dead member. |
| One upgraded member among nodes of 0.3.0 | It harms nothing, and logs that each is too old. The old `status` only says that it is catching up. A new, empty node logged nothing in 20 s. |
| Twelve commands and Python against 0.3.0 | One refusal each: "this needs feature level 4: finish upgrading the nodes". |
