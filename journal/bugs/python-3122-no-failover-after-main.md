# Python 3.12.2 opened no connection after the main thread had returned

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on e1b9a144.

**How it showed.** After a node was killed, a worker thread committed nothing, even with numeric addresses.

**Cause.** The fix for [host names](python-no-failover-after-main.md) starts a thread for each lookup, which 3.12.0 to 3.12.2 refuse by then.

**Fix.** If no thread starts, the lookup runs in place.

**Test.** `test_a_store_connects_where_no_thread_can_be_started` failed without the fix. The script was not rerun, and nothing ran on 3.12.2.

**Cost.** There, a slow lookup holds up the store.
