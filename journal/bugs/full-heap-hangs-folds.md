# After a full heap, a fold or a survey could wait for good

**Group.** A deadline was missing or wrong.

**Found by** a model, by reading, while [mending the other calls](full-heap-hangs-calls.md).

**Cause.** A fold waited for a future that the fold before it, or the timer's thread, was to complete. A stage that meets a full heap does neither. A survey of backlogs gave each of its rounds a
new deadline, so it had none by which the driver could find that the engine had dropped it.

**Fix.** A fold times its own wait, on a monitor, which needs no memory. All rounds of a survey share one deadline. The driver's blocking call without a deadline is gone, so no caller can pick it again.

**Test.** `FoldTurnsTest` stops the timer, and hung without the fix. Surveys now take the path of `LostEngineTest.aCallThatTheEngineHasDroppedEnds`, and have no test of their own.

**Cost.** A survey that meets many splits has one timeout in all, where it had one for each round.
