# A fast clock delayed expiry

**Group.** A clock was trusted.

**Found by** a model, by reading. The simulator and real processes showed it.

**How it showed.** One node of three was down, and another's clock jumped an hour ahead. Keys that were written then, or in the hours after it was set right, outlived their rule by up to an hour.
So did those of a cluster that was restored from one whose timestamps were ahead.

**Cause.** Of two clocks, timestamps follow the later, and a rule read a key's age from its timestamp.

**Fix.** The oracle [counts the time as it passes](../time-of-day.md#keys-whose-timestamps-are-ahead), and a rule also takes the keys that are old by that count.

**Test.** `ExpiryClocksTest` and `AgesTest`, with four plants. Seeds that check times check these ages too.

**Cost.** Up to 1.5 KB in each entry of the oracle's log, and a request a second for each rule.
