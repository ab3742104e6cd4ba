# Catching old copies of a disk

The [restart rule](restarts.md) survives one old disk without knowing which it is. Two of them, trust in one, or one from a cluster's days on a single node lost commits unnoticed, though other nodes had heard later things from those very disks.

## The design

- A folder has a random id. Every frame with Raft's or other peers' messages names it, and the last batch of the log that is *synced*. No crash can take that back.
- A node remembers the last that it heard of each folder, and logs that about once a second, with a batch that is synced anyway.
- It drops the frames of a new start until that says that it holds this batch. For its first 10 s a start says so unasked.
- The folder keeps the batch at which each of its last 32 starts found the log. If the first start after the one that was heard found less, the folder is an old copy.
  Its node then marks all replicas as emptied, keeps their data, takes a new id, and warns. An emptied replica completes no quorum, and can't be trusted.
- `node trust --lost C` makes every node that gets the order remember a batch of C that no folder has.
- A folder keeps the start in which it began, empty or caught, and the one in which it was first proven in all its groups. Whoever has heard the latter accuses all folders of that node that began earlier.
- Until then it tells its peers in which groups it has been proven. They hear nothing from an earlier folder until that counts as emptied [in those groups](bugs/replaced-disks-return-uncaught.md).
- A node tells each start on a used folder the highest start that it knows of every node, since an old copy has forgotten which processes were overtaken.
- A start that finds no logged history counts as having found no batch, since none is told of before the history is synced.
- A frame with a lower batch than its start has named before draws the same question. It is not dropped, since it is nearly always just late.

Such evidence accuses, and never acquits: a copy may be from after the last that anybody heard. No quorum changed. To the model of the rule, a caught disk is an emptied one that has been sent old entries, which it covers.

| option | why it lost |
|---|---|
| A counter that goes up every second | The log's sequence is one already, needs no write, and has no second of slack. |
| Compare with the folder's present count | An old copy that runs unheard, and restarts, makes up any count (`runningUnheardAndRestartingDoesNotMakeThemLookCurrent`). |
| One count for each node, with no folder id | A true disk that is put back after an empty one would be accused, and it may hold the only copy. |
| Accuse whoever lacks a batch that was heard | Built first. A node that had only heard the old copy then accused the true disk. So a start that found less than this folder has tells nothing against it, and a node forgets what a caught start had said. |
| Let one caught disk still count as restarted | It would spare the operator below. But a second old disk that nobody can tell would then lose commits, where this waits. |
| Stop the process, or set its data aside | The data may be the best copy left, and a recovery takes it as it is. |

## What it costs

- A caught disk is as bad as an empty one. If the other replicas have restarted too, their buckets wait for `node trust --all`, where they served before. With `--replicas 1` or `2`, or two caught disks of three, they wait for the true disks or a recovery.
  That includes a whole cluster that is put back from images of different moments.
- About 40 bytes in each frame between nodes, and as many in the log for each peer and second. The first frame to a node that was not met in a start's first 10 s is dropped. Speed was not measured.
- A copy that has served alone may have a table of its own, which is not undone. If it does not catch up, its folder must be emptied.
- Nothing is remembered before feature level 6, not even a folder's id. A copy from before it is caught by what was heard since.
- A start counts for the length of its folder only [once it is proven](bugs/slow-clock-hides-old-copies.md).
- A former disk passes in a group until a witness has heard that its replacement [was proven there](bugs/replaced-disks-return-uncaught.md), which takes about half a second.

## What no rule can do

Each case has two runs in which all nodes that are up have the same disks and get the same messages. So they must act alike in both.

| case | one run | the other | so |
|---|---|---|---|
| Two old disks, copied after the last that any running node heard | A and B commit x after C has stopped, and return from copies without it. | Power fails at the moment of the copies. | A cluster must restart after a power loss, so x is lost. Only a witness that syncs before each commit would help, and that is a replica. |
| An old disk that is a quorum alone, out of the others' reach | The cluster has grown since the copy. | It never grew, and only restarts. | It serves until its first contact. Growing can't change a copy that was made before. The same holds for both copies of the control group's benched pair. |
| Trust in an old disk that no running node can tell | B is old. | B is current. | The order exists for the second run, and is all that tells them apart. Likewise a disk that was declared lost, if it meets only nodes that have forgotten the order. |
| One replica is down, and another restarts before the bench | A and B commit x, A stops, B returns old. | B only restarts. | To serve is to lose x with one old disk. The bucket waits. |
| A power loss empties one disk | A and B commit x, A returns empty and B old. | B is current. | [That loss was real](bugs/one-old-and-one-empty-disk-lose-commits.md). It waits for `node trust --all`. |
| A is benched, B goes down, A returns | B and C commit x, and C returns old. Or A and C go on, and C returns from a copy that still has the bench, beside B. | C is current. | If A and C could go on, B could never trust a restarted C, which is what the bench is for. Only needless benches can go. |
| A machine is rolled back with its memory | It has acknowledged x, and is put back to before. | It was paused at that moment, and x never reached it. | A paused node must count when it resumes. A peer that heard a later batch asks, but the machine may have answered by then, or have passed that batch. |
| A disk ignores `fdatasync`, or the only replica is lost | x was acknowledged, and is on no disk. | x was never written. | Nothing can bring x back. A node that remembers a later batch now makes the bucket wait. |

### A second opinion

Another model tried to refute these, by reasoning alone. The first, third, fifth and last two stand. So does the second for a cluster that had one node.
(The control group has since become [a witness that every start must ask](marks.md).) Three hold only if a group may use nothing but its own replicas' folders and messages. They are choices, and only [the first way out](bugs/old-pair-serves-before-any-witness.md) was built:

| case | what could tell the runs apart | its price |
|---|---|---|
| Both copies of a benched pair, out of the others' reach | A bucket's restarted pair could wait for word from the control group, which has mostly heard its nodes since. | It would not serve while that group is down. That group and the oracle have nobody to ask. |
| A restart before the bench | A record in the machine's memory, outside the folder, shows that a restarted process has its true disk. | A write before each answer, and a loss if that record is ever copied too. It does not help after a reboot. |
| A is benched, B goes down, A returns | If C never restarted, it has every commit. The control group could record that the bench is over, and B would ask it before trusting a restarted C. | Every restart in a pair would need the control group, and on three nodes that group is stopped by the same fault. |

## Checks

`OldCopiesTest` has the scripted cases. Every random run fails if more folders were caught than were rolled back or declared lost. In half of the runs with old disks the frames are stripped of this evidence, so that the restart rule stays under test.
`lhstore chaos` also makes copies that the lagging node can't tell.

## The rule in short

Frames name their sender's folder and its last synced batch, and each node logs what it has heard. It drops the frames of a new start until that holds this batch.
A folder that lacks it is an old copy, and all its replicas count as emptied. So does a former folder, in the groups in which a later one was proven.
