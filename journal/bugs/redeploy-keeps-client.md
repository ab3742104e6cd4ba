# Each redeployment left the client's threads and classes behind

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.4.0.

**How it showed.** An application was deployed 20 times, each time in a new class loader, and closed its store each time. Threads, open files and class loaders grew with each.

**Cause.** Four, of which a heap dump showed the last two only once the threads were gone:

- Network threads and handshake threads never ended, and the pools kept idle threads for a minute.
- Pauses and observers' deadlines used `CompletableFuture`'s timer thread, which never ends either.
- Netty adds a listener to the JVM's flight recorder, and removes it only once something records.
- Reading the TLS files left Netty's thread-local map on the caller's thread.

**Fix.** A network thread ends with its last engine, and `close` waits for that. Pools keep idle threads only while a store is open, and those for lookups and handshakes for 0.1 s.
The client has its own timer, turns its copy of Netty's recorder events off, and clears the thread-locals.

**Test.** `RedeployIT` uses the packaged client with TLS, a host name, an observer and an asynchronous call, and then wants its loader collected. With 0.4.0's jar it stays.

**Cost.** A store that is opened after all others have closed starts a thread.

**Not covered.** If several applications share one copy of the client, a thread can keep the loader of the one that started it, until the others' stores are closed too.
The JDK's soft caches may keep the last loader until memory is wanted.
