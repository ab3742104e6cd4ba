# Refilled keys expired late

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes. It was a known limit.

**How it showed.** Under a rule of 60 s, keys that were refilled at 40 s lasted for 105 s.

**Cause.** A rule knew only which refilled keys were due at the refill. The others counted as written then.

**Fix.** The refill's spare commits divide the keys by their age in the backup. Each pass takes the commits of past refills that have become due since the last.

**Test.** `RevivedKeysFaultsTest.refilledKeysExpireWhenTheyWouldHave`.

**Cost.** Up to 40 passes of a rule read all keys that are older than the refill. A key can still be late by about a fortieth of the rule's time, times the number of rules. Under a rule that is set later it may count as written at the backup.
