# One team's backlog kept another's worker from its notifications

**Group.** Work starved, or waited in a circle.

**Found by** a tester (a model), on real nodes.

**How it showed.** One team wrote 100,000 watched keys, and ran no worker. Another's worker got none of its own 200 in 90 s.

**Cause.** Notifications came back from the shelf only when the observer's memory was half empty. The first team's never left it.

**Fix.** While a limited worker waits and the memory has no room, its team has laps of its own round the shelf, which take only its rows. Those jobs go to the head of the queue.
Each team may have a quarter of the observer's share and a little more, whatever others have. The usual spill then shelves the excess.

Shelving the jobs that no present worker may do was not built. A slow worker of the first team, or one that only holds its tickets, would have starved the second as before.

**Test.** `ShelfFaultsTest.aTeamGetsItsWorkThoughAnothersFillsTheMemory`, with and without such a worker.

**Cost.** A team's lap reads the bucket's whole shelf, so its runs are later by that time. It rests for half a second more than it has read, and is not repeated while the shelf gets no new row.
