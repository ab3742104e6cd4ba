# Under Python 3.14 and gevent, a blocking call from a coroutine hung

**Group.** A library or the system did something unexpected.

**Found by** a model tester. The store's loop logged "Cannot enter into task".

**Cause.** Under gevent the store's loop is a greenlet, and swaps the thread's running loop around each wait. From 3.14 on the running task belongs to the thread too, so no task of the store could begin while one of the program's waited.

**Fix.** The loop also takes the other task out and puts it back, with `_leave_task` and `_enter_task`, which every supported version has.

**Test.** `test_gevent.py` now also runs its program on the Python 3.14 that CI installs. Without the fix, that run had not ended when we stopped it after 44 s.

**Cost.** None to speak of.
