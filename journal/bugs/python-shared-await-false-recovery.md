# Tasks that await one store are told of a recovery

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.3.0.

**How it showed.** Of ten tasks that awaited one asyncio store, nine got `TooOldError` from a new snapshot of a healthy cluster.

**Cause.** A second `await` returned at once, so its snapshot recorded generation 0, and took the real one for a recovery.

**Fix.** A snapshot that finds no generation yet asks for it first.

**Test.** `test_tasks_may_await_one_store_at_once`. Without the fix it raised that error.

**Cost.** None.
