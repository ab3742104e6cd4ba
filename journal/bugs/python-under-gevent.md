# Under gevent, an open store passed for the program's event loop

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.4.0.

**How it showed.** In a patched process, a second `connect` and the program's own `asyncio.run` raised `RuntimeError`. If the package was imported before the patch, the first `connect` hung.

**Cause.** The store's thread is then a greenlet, and asyncio keeps one running loop for each real thread. The import had also bound the unpatched queue, which blocks all greenlets.

**Fix.** Other greenlets run only while the store's loop waits in its selector, so it steps aside for that time: it puts back the running loop that it found. This needs no knowledge of gevent.
A real thread was the alternative, and was not built: it needs gevent's originals of each patched module, and a wake-up across threads. The queue is now looked up at each use.
A greenlet also survives a `fork`, so the child's copy of the loop stops before it reads from its parent's sockets.

**Test.** `python/tests/test_gevent.py`. Without the fix, its program raised with the patch first, and hung with the import first.

**Cost.** Six small calls for each turn of a blocking store's loop, which is now always asyncio's own, whatever loop policy is set.

**Not covered.** Partial patches, eventlet, and Python 3.14, were not tried. A greenlet that computes without yielding holds up the store, as a blocked event loop does.
