# A repeated deletion that was stopped left its keys on the disks

**Group.** A rule missed a path or another feature.

**Found by** a model, by reading, during work on 0.4.0.

**How it showed.** In the simulator: a recovery [repeats a deletion](swept-keys-come-back.md), and the control group is recovered before that ends. The keys stayed, hidden. An operator's stop was accepted too.

**Cause.** The repeat was stopped like any sweep, and then counted as made. No ordinary `delete` sees hidden keys.

**Fix.** An order to stop it is refused. So a rebuilt control group can't have forgotten one, and lets it go on. It takes only keys that a finished deletion had taken.

**Test.** In `LostSweepsFaultsTest`: `aRepeatedDeletionCannotBeStopped`, `aRepeatedDeletionGoesOnAfterARecoveryOfTheControlGroup` and `soDoThoseThatHadYetToBegin`. Each failed without the fix.

**Cost.** An operator can't end that sweep's load.
