# Doubts for every reader

A model made this change. Only the chosen designs were built, and the others lost by reasoning. No cost was timed.

## The problem

In 0.7.0 only reads asked about [keys in doubt](keys-in-doubt.md). Model testers showed ten bugs on real processes, each where something else met such a key: a sweep, a rewind, a refill, clean-up, an observer or a hold.
Four rules now hold.

- Every page gets the bucket's `DoubtCheck`, but for `verify`'s digests. A sweep may overwrite a key in doubt, and may not copy one.
- A write that was kept aside goes only by an operator's word or a later write.
- Where nothing says which keys are wrong, more are refused.
- An operator's word is about the values of its time.

## Sweeps

| option | why not, or why |
|---|---|
| Sweeps pass over undecided keys | `apply` would then bring back what a finished deletion covered. |
| Date the write by its transaction's start | It may have committed after the deletion began, which spares it. |
| **Date it by the recovery** | Built. The sweep then takes the key only if that is right for both outcomes. |

An undecided deletion spares no key from being deleted. Otherwise a sweep would leave the keys of its own undecided step in doubt.

## The lost half

A footprint names the first 20 bits of each row's position. The review already reads every torn version, so it reports those parts of the lost ranges, and they become a `stale` rule. That cause was there, so nodes of 0.7.0 enforce it too.
At most 256 ranges are kept, by closing the narrowest gaps. In a large store a bucket is only a few such parts wide, so this comes to refusing the rebuilt bucket if it has lost a write that shows elsewhere.

Most of these keys are sound, and `doubts delete --all` would have deleted them, as an older test showed. It now takes stale keys only if they are named.

We had also overlooked that a `stale` rule can't tell a key that was deleted since from one that is missing, once clean-up has removed the deletion. An older test showed it. Those records now stay while the rule stands.

## Keys from a backup

| option | why not, or why |
|---|---|
| Footprints in backups | Exact, and the right end. But it changes the backups' format, the pages of changes and the loads, and does nothing for the backups that exist. |
| Load each key as written anywhere | A loaded key has a new commit. So a second refill from the same backup would find all keys of the first torn. |
| Refuse the whole refilled range | A continuous backup is often newer than an idle survivor's last known commit, so that would be usual. |
| **Refuse the keys of the time that another range lacks** | Built. A refill already tells its keys apart by age for running sweeps, and takes one more cut. |

If the load came before the loss, it has no such cut, and all its keys are refused.

## Snapshots from before the word to keep all

Raising the horizon would have ended every hold for the sake of a few keys. So the table keeps the ended rules for earlier snapshots.
But a standby, a feed or a backup that has met a key in doubt repeats its request at the same snapshot, and `keep --all` is what frees it. So a read of changes goes by the newest rules, unless an operator's hold has just that timestamp.

## Clean-up

Holding the safe point while a bucket awaits its data would fill the disks during a long refill. So the bucket stays [excused](clean-up-beside-a-lost-bucket.md) instead.

## What is left

Each has a test that is expected to fail, in `DoubtsBesideOtherWorkFaultsTest`.

- Markers are left only for commits from the safe point at the loss on. A torn version from before that, which is overwritten before the refill, leaves no trace. Markers for all versions that touch an excused bucket would end that, and would copy all keys of 0.6.0 at each long outage.
- A key that a backup lacks because a torn transaction deleted it, and the lost half of a transaction that only a backup shows, are served.
- A standby or a feed that `keep --all` has freed may deliver a torn value before its repair.
- An undecided transaction's own triggers are rolled back unlisted.
- A second recovery that finds a later undecided write of a key keeps only that one.
