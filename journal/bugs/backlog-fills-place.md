# An observer's backlog fills a continuous backup's place (open)

**Group.** Disk space was not counted or not freed.

**Found by** a tester, a model, on real processes.

**How it showed.** With no write at all, 46 points took 65.5 MB, where a full backup took 5.6 MB.

**Cause.** Each point has every pending notification, since the cluster can't list how those have changed.

**No fix was built.** These were weighed:

| option | verdict |
|---|---|
| Refer to the last point's list if it is the same | It passes the script, but a real backlog changes a little between any two points. |
| Compress the lists | It only changes the factor. |
| Keep them only in some points | A restore would miss notifications, or repeat finished ones. |
| Write the difference from the last point's list | The real fix. Lists need sorted files of their own, or each point would read the whole full copy. Merges, checks, the scrub and refills must all learn of those, in a new format. |

**Test.** `known-issues/points/backlog-fills-place.sh` is expected to fail.
