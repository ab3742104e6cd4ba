# A recovery revived an imported page beneath earlier reads

**Group.** Work starved, or waited in a circle.

**Found by** seeds 66556 and 80344: a key was read as absent, and later had a version from before that snapshot.

**Cause.** A leader that was cut off logged a page, which never committed. Its successor served reads. Then the majority was lost, and the recovery applied the first leader's whole log.
It already distrusted a primary's commit there. A page is its own decision too, and has no lock that would have stopped those readers.

**Fix.** A recovery leaves out the pages that the survivor does not know to be committed. One that was in fact acknowledged is then lost, within the period in doubt. Giving it a later timestamp would wrong those who had read it.

**Test.** `ImportFaultsTest.aRecoveryRevivesNoPageThatReadersHaveGoneWithout`.

**Seed 17826** failed at bebfdbd7 with "invented", for the same cause. The client had sent the page again, and the successor acknowledged it with a later timestamp. The recovery revived the first copy, at a timestamp that no client was told.
The checker was right. With this fix alone on bebfdbd7, the seed passes.
