"""Usage: unknown_user.py paused|long SECONDS [PID of a node...]"""
import os
import signal
import subprocess
import sys
import time

import lhstore

seconds = int(sys.argv[2])
store = lhstore.connect(os.environ["LHSTORE_CLUSTER"], timeout=5)

def settle(error, since):
    try:
        print(f"right: outcome says {store.outcome(error.handle)}, {time.time() - since:.0f} s after the commit began")
    except lhstore.TooOldError as e:
        print(f"wrong: UnknownOutcomeError, and {time.time() - since:.0f} s after the commit began `outcome` says: {e}")

def visit(tx):
    global began
    tx.put("page", "visits", b"%d" % (int(tx.get("page", "visits") or 0) + 1))
    if not began and sys.argv[1] == "paused":
        subprocess.run(f"kill -STOP {os.getpid()}; sleep {seconds}; kill -CONT {os.getpid()}", shell=True, check=False)
    elif not began:
        time.sleep(seconds)
        for pid in sys.argv[3:]: os.kill(int(pid), signal.SIGSTOP)
    began = time.time()

began = 0
try:
    store.transact(visit)
    print("right: committed" if sys.argv[1] == "paused" else "the commit met no outage")
except lhstore.TooOldError:
    print("right: TooOldError, so it is known not to have committed")
except lhstore.UnknownOutcomeError as error:
    for pid in sys.argv[3:]: os.kill(int(pid), signal.SIGCONT)
    time.sleep(35 if sys.argv[1] == "long" else 0)
    settle(error, began)
