# An expiry rule deleted an undecided key, with its write

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A page was rewritten at half its rule's age, and a recovery kept that write aside. The rule went by the older version, and its deletion ended the doubt.

**Cause.** A sweep's pages had only versions, and asked about no doubt.

**Fix.** A sweep sees an undecided write as a version that committed at the recovery, which is the latest that it can have.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aRuleGoesByTheAgeOfTheUndecidedWrite` failed without it.

**Cost.** Such a key expires late, by the time between its write and the recovery. A deletion that began before the recovery leaves it in doubt.
