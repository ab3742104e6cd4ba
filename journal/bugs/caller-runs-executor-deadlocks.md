# An executor that runs tasks on its caller deadlocked a store

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** With a full pool and `CallerRunsPolicy`, every call of the `Store` hung.

**Cause.** The network thread called the executor, ran the observer's function, and waited for itself.

**Fix.** A platform thread hands each run to the executor. It is interrupted at the deadline, in case the executor blocks.

**Test.** `StuckRunsTest.anExecutorThatRunsTasksOnItsCallerIsNotCalledByTheNetworkThread` failed without the fix. The script now exits 0.

**Cost.** One more hand-over for each run of a store that has an executor.
