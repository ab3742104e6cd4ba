# A revoked certificate worked at a standby and in a restored cluster

**Group.** A record was missing or forgotten.

**Found by** reading, and admitted in the manual. A tester (a model) showed it on a real standby.

**How it showed.** At the standby, a certificate read a value that was written after the source had revoked it.

**Cause.** The list is in the table, and only keys and observers were copied.

**Fix.** A standby reads its source's table for each snapshot. It now records the source's revocations before it goes on. So its feed passes a revocation only after that, and `revoke` waits for the feeds.

A backup's manifest lists the revocations, and a restore records them before it loads anything. A continuous backup's newest point counts, whichever is restored: one goes back to before the harm, and the revocation came after it.
The list is not in `plan.json`, where older programs refuse unknown fields.

**What is left.** A backup can't know of later revocations, and one of 0.5.0 knows of none. A standby that has stopped, or whose own key was revoked, hears of no more, and `revoke` names it.
The feed shows what the standby's control group has recorded, not what each of its nodes has.

**Cost.** `revoke` fails while a standby is cut off, far behind or in its first copy.

**A bug of this fix.** If the two lists together exceeded 256, a restore was refused, and a standby waited for good. Inherited revocations now pass that limit.
`RevocationFaultsTest.aStandbyTakesOverRevocationsBeyondItsOwnLimit` failed without that. A restore has no such test.

**Tests.** `RevocationFaultsTest.aStandbyRecordsItsSourcesRevocationsBeforeItHasALaterSnapshot`, `RestoredRevocationsTest`.
