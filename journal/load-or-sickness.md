# Load or sickness

It supersedes what [Leaders by headroom](headroom.md) says of relief.

## The problem

Before any fault, `bin/lab full-load` on 10 machines of 15 loops and 8 cores set loops aside 127 times in two minutes, three machines at once. The others led 340 to 470 buckets instead of 235, and were late in turn.
p99 stayed at 300 to 450 ms until that had settled, and then fell to 130. It happened on 24 machines of one loop too, and wherever a hot row went. The logs showed five causes.

| seen | why it was misjudged | now |
|---|---|---|
| Late loops were 30 to 80% busy and about 10% running | Only a loop over 75% could be overloaded, but these queued for their machine's cores | A process counts as loaded if its loops wait for a core longer than they run, 1.5 times as long as is usual, and still use their share |
| Saturated single loops ran 39 to 49% of the time | Under 0.7 of the median counted as starved | It must also get under a third of the time that it wants |
| Set aside 1 to 5 s after relief | Relief was one step, down to a seventh | A quarter goes, then half of the rest at a time. No taker gets over 1.5 times the mean |
| No hand-over for 24 s, while a trusted machine led nothing | Nothing was evened out near any slow node | A node that leads far too little takes leaders there too |
| A hot row saturates one node of an idle cluster | Load was believed only if the median node was busy | The node reports that row's bucket, which stays while the others leave |

The verdict also went by the last window alone, and a loop's busy share swings widely between windows. It now goes by all that added to the score.

## Options

| option | verdict |
|---|---|
| Relieve every late node first | No diagnosis is needed, but a sick node would lead for about 8 s more. Not built. |
| A higher limit under load | The loaded loops were 20 to 200 ms late, and a delay of 100 ms must be caught. Not built. |
| Report the machine's processor use | It counts other programs, which are what starves a node. Not built. |
| **Compare processes by what their loops already report** | Built. Lost segments, lateness that is nearly all disk, and stalls of over half the time are not put down to waiting for cores. |

## Wrong guesses

1. **That spaced writes looked like a slow network.** They add 8 ms at most. `slow (network)` is only the name for lateness that is neither stalls nor disk, and waits for a core that are shorter than two ticks are neither.
2. **Finding the hot row in the rates of `top`.** They are means over 10 to 20 s, and the simulated node was set aside within 2. A majority vote among the same samples takes 0.2 s.
3. **Testing with eight simulated loops on one weak core.** At 0.55 of the others' speed nothing was late. At 0.47 the machine stayed saturated with 5 leaders of 64, and the others' running time doubled, from 3 to 7%,
   probably because a late node is probed six times as often. So the test forges the measured shares. Whether probes also weigh on a real machine of 15 loops, where they ask for up to 1,500 syncs a second, is open.

## Evidence

`LoadOrSicknessTest`: a crowded machine goes from 64 leaders to 45 and is set aside only after three steps. A starved, delayed or slow-disked machine of eight loops is aside within 3 s under load.
A hot row's node keeps 2 buckets of 11. The thresholds come from the late machines' logs alone, since the prompt ones' shares are not logged.

One run of three real nodes had 2,000 clients read one row, 37,000 times a second. After a minute `status` named the row, and its node led 2 buckets of 24. One other node was set aside during the run, as starved: it got 23% of a core.
Nodes and clients shared three cores of a machine that other work had overloaded, so that run proves little either way. The 10 machines have not been measured again for this entry.

## The rules in detail, at 0.5.0

To measure lateness, nodes that serve requests time round trips through a peer's network, thread and disk: 8 a second, and 50 while anything seems late. Each also reports its resent TCP segments, since one costs a client 200 ms.
The limit is `slow-millis` as a root mean square, or four times the median node's lateness if that is more. A node is too late after about 5 s over the limit, 2 s at twice the limit,
or 1 s if its own thread is also held up a third of the time. One that stands still for most of the time is set aside after half a second. One pause, however long, does not count.

| so that | the rule is |
|---|---|
| the others are not overloaded | Up to two nodes in five may be set aside at a time, and one that is keeping up again gives its place to one that is slow. None is judged while more than that are short of processor time. |
| leaders don't flap | It gets a share of leaders again once it has kept up for 20 s (`probation-millis`). Each relapse doubles that, up to 21 minutes. |
| overload is not taken for illness | A node that is over 75% busy and under four times the limit is not judged while it has leaders to hand over. |
| a hot row is not taken for illness | A node that is saturated by one row keeps that row's bucket, and gives up most others. `status` warns of a row that gets over half of a node's requests, and at least 500 a second. |
| cold code is not blamed | A node is not judged in its first 10 s. |
