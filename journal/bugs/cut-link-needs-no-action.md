# `status` said that a cut link needed no action

**Group.** A report or advice was wrong.

**Found by** two model testers, on real processes, during work on 0.4.0.

**How it showed.** While a link stayed cut, `status` failed its check, and said "catching up on node 3. This needs no action" for as long as that lasted.

**Cause.** A leader reports which replicas are behind or silent, and not which of the two.

**Fix.** The advice is now to check that node's links if it lasts. It does not name the link.

**Test.** `DiagnosisTest.itMayAlsoBeCutOffFromItsLeader`.

**Cost.** None.
