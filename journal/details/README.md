# Details that the manual leaves out

Rare cases, exact thresholds, mechanisms and measurements, in the words that the manual had at `30fd3a53`. They are excerpts, so read the manual's page first.
Like the rest of the journal they are not kept up to date. Where the manual differs, it is right.

- [Backup](backup.md)
- [Changes](changes.md)
- [The Java client](client.md)
- [Commands](commands.md)
- [Continuous backup](continuous-backup.md)
- [Feeds](feeds.md)
- [Architecture](architecture.md)
- [Benchmarks](benchmarks.md)
- [Inside the clients](client-internals.md)
- [One commit, step by step](commit.md)
- [Disk format](disk-format.md)
- [Inside observers and jobs](jobs.md)
- [Splits, placement and repair](placement.md)
- [Testing](testing.md)
- [Wire format](wire-format.md)
- [The link agent](link.md)
- [Monitoring](monitoring.md)
- [Observers](observers.md)
- [Operations](operations.md)
- [Queues and indexes](ordered-work.md)
- [Promises](promises.md)
- [The Python client](python.md)
- [Recovery from a lost majority](recovery.md)
- [Restore](restore.md)
- [Security](security.md)
- [Settings](settings.md)
- [Sharing a cluster](sharing.md)
- [A standby cluster](standby.md)
- [Deleting, rewinding and expiring many keys](sweeps.md)
- [Testing your program](test-cluster.md)
