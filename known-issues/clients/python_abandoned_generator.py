"""A generator holds a snapshot in a with block. Its consumer fails half-way, and the error is kept for a retry loop's report."""

import faulthandler
import os
import sys
import threading

import lhstore

CONTROL = bool(os.environ.get("CONTROL_RUN"))
TIMEOUT = 5
store = lhstore.connect(os.environ["LHSTORE_CLUSTER"], timeout=TIMEOUT)
done = 0


def links(row):
    with store.snapshot() as snapshot:
        yield from snapshot.list(row)


def score(row):
    found = links(row)
    try:
        return sum(int(value) for _, value in found)
    except ValueError as e:
        error = e  # The frame now refers to itself through the traceback, so only the cycle collector frees it.
    if CONTROL:
        found.close()
    return str(error)


def work():
    global done
    for i in range(3000):
        score("bad" if i % 10 == 0 else "good")
        done += 1


def fill(tx):
    for i in range(200):
        tx.put("good", f"{i:03}", b"1")
        tx.put("bad", f"{i:03}", b"oops" if i == 100 else b"1")


def other_thread():
    store.transact(lambda tx: tx.put("other", "", b"1"))


store.transact(fill)
worker = threading.Thread(target=work, daemon=True)
worker.start()
while worker.is_alive():
    before = done
    worker.join(4 * TIMEOUT)
    if worker.is_alive() and done == before:
        other = threading.Thread(target=other_thread, daemon=True)
        other.start()
        other.join(4 * TIMEOUT)
        faulthandler.dump_traceback(sys.stdout)
        print(f"result hung=1 calls={done} others_hung={int(other.is_alive())}", flush=True)
        os._exit(0)
print(f"result hung=0 calls={done} others_hung=0", flush=True)
os._exit(0)
