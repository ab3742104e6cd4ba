# A team read and deleted another's queued additions

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on real nodes.

**How it showed.** Two limited certificates shared a combiner. One added 100 to `a:total`. The other, with no right to that row, exported the queue, and imported deletions of its records. The total stayed 0.

**Cause.** The client's node checked the keys that a new record names. A deletion names none, and nothing checked the records in an answer. A run with an empty function could also take the records' notification.

**Fix.** A record counts as the rows that it adds to.

- `AnswerGuard` refuses a page with a record for rows that the client may not read. An answer to a get does not name its key, so a get in a queue needs the right to read all rows. Folds only list.
- `RequestGuard` adds the client's prefixes to a write in a queue, and to a run of its combiner. The bucket's leader looks at the records that this would end (`QueueRights`), after the checks for conflicts.

| option that lost, on paper | why |
|---|---|
| A hash of the certificate's name in each record's column | It needs no read, but one certificate could no longer fold what another has added to the same rows, and clients of 0.5.0 write no hash. |
| Leave others' records out of a page | A fold would end their notification unawares. |
| No deletions in a queue by a limited certificate | A team could not fold its own combiner. |

**Test.** `LimitedClientsTest.aTeamNeitherSeesNorEndsAnothersAdditions`, direct and coordinated.

**Cost.** For limited certificates only: the leader reads a key for each write in a queue, and a fold's records once more. It was not timed. Leaders of 0.5.0 ignore the prefixes.

**What is left.** Teams that share a combiner still share its folds. One that covers two teams' records fails, and loses nothing, until a worker with both teams' rights takes it: `LimitedClientsTest.aTeamsAdditionDoesNotHoldUpAnothersFold`.
Curing that takes a notification for each team, and so another form of queue.
