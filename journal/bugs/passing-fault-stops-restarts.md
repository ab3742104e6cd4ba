# A passing fault leaves a node down for good

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.3.0.

**How it showed.** Syncs failed for 15 s, or the node's address was not on the machine yet. The node exited with 2, after which the systemd unit does not restart it.

**Cause.** Every failure to open the folder or the port counted as a mistake in the options.

**Fix.** Of those, only a folder that is foreign, forbidden or of a format that the program refuses gives 2. The others give 3.
So do a port or folder in use, whose holder may be about to end, and TLS files that are missing, unusable or expired.

**Test.** `StartTest.whatMayPassLetsTheNodeBeStartedAgain` and the cases of a port and a folder in use got 2 without the fix. On real processes the node served again after both faults.

**Cost.** A mistyped `--listen` address or `--tls` folder now makes a service manager try again and again, with the reason in its log.
