# Moves that settle

## The problem

[Two seeds were never cured](seeds-after-many-changes.md), and the scenario had been changed so that no seed had a large file.

## A slow move was started again

A move was given up by its age, with an allowance for the bucket's size. A snapshot also carries old versions, which that size leaves out.
Each overdue move doubled the next one's time, but threw the copy away.

Now a leader reports how many bytes its snapshots have carried, and whether one waits for its turn. A move is overdue only when that has not
passed its highest value for the patience, plus as long as the move had taken until then. The second term is for the newcomer's catching up, or a new leader's
second copy. The doubling is deleted. Counting any bytes as progress was the simpler option, but a copy that always fails half-way would then never be given up.
`SlowSnapshotTest` moves 600 KB of history at 30 KB a second with a patience of 3 s, and allows one copy. The old seed itself was not replayed.

## The oracle on a draining node

Seed 55086, replayed on its own commit, had four nodes. Node 4 was draining, and node 3 was down and held nothing. The operator removed node 3, which
came back 0.4 s later and was told to stop. Two nodes were left for groups of three, so the drain could never end. A live empty node was already kept
for the drains that count on it; one that is down now is too. The refusal says to add a node first.

## Large files

One seed in 50 now aims at 80 to 300 buckets, where the others aim at 2 to 14. A drain may have to move every bucket, one or two at a
time and at 0.7 s each, so each bucket beyond 100 adds a second to the 60 s in which the cluster must come to rest.
