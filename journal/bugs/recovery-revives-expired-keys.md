# A recovery brought back keys that a rule in force had expired

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes. Another model found by reading that any recovery shows them until the next pass.

**How it showed.** 453 to 486 of 2,000 expired keys came back with a survivor, and stayed.

**Cause.** Rules in force were left to their next pass. But a rebuilt control group stops all rules, and an operator may drop one.

**Fix.** The whole passes of every rule are hidden at once, and repeated as a deletion. To stop the rules before the listing would have cured only the first case.

**Test.** `LostSweepsFaultsTest.soTheyDoBeforeTheNextPassOfARuleInForce`, with and without the control group.

**Cost.** One more pass for each rule.
