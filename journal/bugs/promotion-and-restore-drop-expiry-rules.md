# A promotion and a restore dropped the expiry rules

**Group.** A record was missing or forgotten.

**Found by** a model, in a review of the manual's caveats.

**How it showed.** After `standby promote` or `restore`, keys outlived their deadline for good, unless somebody set the rules again. `promote` named them once, and `restore` and `status` said nothing.
A recovery of the control group stopped them in the same way.

**Cause.** Rules are jobs, and neither a standby nor a backup had those.

**Fix.** They [come along, paused](../standby.md#expiry-rules). The command names them, and `status`, a gauge and an alert do until each is resumed or dropped.

**Test.** `InheritedRulesTest` on real processes, `PausedRulesTest` with two plants, and `ForgottenOrdersFaultsTest`.

**Cost.** A standby's table carries its source's rules. Backups of earlier releases have none.
