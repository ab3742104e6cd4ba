# One restart beside a node on a slow link stopped buckets for minutes

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.6.0. Nothing was lost.

**How it showed.** One node's link fell to 10 Mbit/s while 200 MB were written, and another node restarted. 29 groups had no leader, the oracle among them, for over 224 s.

**Cause.** The restarted replica's marker needed the laggard. No node was benched for being behind, and a bench ended before its node had caught up.

**Fix.** [A node that lags or hangs is benched](../laggards.md) until it has nearly caught up.

**Test.** `LaggardTest` and `RestartBesideLaggardTest`. The plants `laggard-*` undo some parts.

**Cost.** While a laggard is benched, its buckets need both other replicas.
