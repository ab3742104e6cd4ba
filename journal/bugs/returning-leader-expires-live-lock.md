# A leader that came back expired a live worker's lock

**Group.** Two cases were taken for one.

**Found by** a model tester, by reading, before the release. The simulator showed it with the default settings.

**How it showed.** A bucket's new leader was cut off before it had heard a worker's first renewal. Another took over, and the worker went on renewing. When the first led again, it rolled the transaction back at once.

**Cause.** [`Silences`](large-bucket-keeps-changing-leaders.md) adds up a replica's tenures. A leader that is cut off goes on for about two election times, which is nearly the whole expiry, and all of that counted as the worker's silence.

**Fix.** A past tenure counts for at most a third of the expiry. So a replica must fail to hear the worker in three tenures running before the next gives it no time, and short tenures still end a dead worker's locks.

**That only moved the limit.** A replica that was cut off in three tenures still rolled the worker back in its fourth. Now a past tenure counts only up to a moment at which a quorum confirmed it, and only if that was two renewals or more after its start.
It asks in rounds that take no frames of their own, and only while it awaits an owner. Tenures that are all shorter than 0.6 s no longer end a dead worker's locks.

**Test.** `ReturningLeaderTest`, which failed before each fix, and the plant `cut-off-tenure-counts`. `TakeOverFaultsTest` is unchanged.
