# A refused command had already run all parked notifications

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes with TLS. The bug was in no release.

**How it showed.** `observers parked big --run` with the client certificate said that it needs the admin one. All 20,000 were pending by then.

**Cause.** Any client may run a worker. Only the last step, the drop of the emptied place, is an administrator's.

**Fix.** `unpark` first asks something that only an administrator may. That guards against a mistake, and no more: a client that may write a row can still end its notifications, parked or not.

**Test.** `ParkedRightsTest`.
