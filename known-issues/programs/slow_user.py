"""Usage: slow_user.py combiner|observer|cursor"""
import os
import sys
import threading
import time

import lhstore
from lhstore.recipes import Combiner

trigger = bool(os.environ["TRIGGER"])
store = lhstore.connect(os.environ["LHSTORE_CLUSTER"])

def idle(seconds):
    try:
        store.observers.await_idle(seconds)
    except lhstore.UnavailableError:
        pass

def combiner():
    counts = Combiner(store, "python", queues=1)
    counts.define()
    keys = [(f"page{i}", "n") for i in range(5000)]
    step = 5000 if trigger else 1000
    for first in range(0, 5000, step):
        store.transact(lambda tx: counts.add(tx, dict.fromkeys(keys[first:first + step], 1)))
        time.sleep(1.1)
    sizes = []
    def listener(tx, changes):
        sizes.append(len(changes))
        for change in changes:
            time.sleep(0.025)
            tx.put(change.row, "score", b"1")
    counts.run(listener)
    idle(260)
    folded = len(store.snapshot().get_all(keys))
    print(f"{'right' if folded else 'wrong'}: {folded} of 5000 folded; the folds had {sizes} keys", flush=True)
    os._exit(0)

def observer():
    store.observers.define("slow")
    store.transact(lambda tx: tx.trigger("slow", "page"))
    def fast():
        while True:
            try:
                store.transact(lambda tx: tx.put("site", "seen", b"fast"))
            except lhstore.Error:
                pass
            time.sleep(5)
    threading.Thread(target=fast, daemon=True).start()
    calls = []
    def slow(tx, row, column):
        calls.append(row)
        time.sleep(31 if trigger else 25)
        tx.put("site", "seen", b"slow")
        tx.put(row, "done", b"1")
    store.observers.run("slow", slow, deadline=600)
    idle(130)
    done = store.snapshot().get("page", "done")
    print(f"{'right: committed' if done else 'wrong: nothing committed in 130 s'}, with {len(calls)} calls", flush=True)
    os._exit(0)

def cursor():
    store.transact(lambda tx: tx.put("page", "", b"1"))
    at = store.feed("search").position()
    try:
        print(f"right: {list(store.snapshot().changes(at))}")
    except ValueError as e:
        print(f"wrong: changes(feed.position()) raises ValueError: {e}")

globals()[sys.argv[1]]()
