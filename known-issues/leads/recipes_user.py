"""recipes_user.py CASE ADDRESSES [ARGUMENT...]: uses an Index or a Combiner for the scripts here."""
import subprocess
import sys
import time

import lhstore
from lhstore.recipes import Combiner, DueQueue, Index

case, addresses, *arguments = sys.argv[1:]


def expiry(store):
    """Keeps 200 terms and 200 items new, while the command's rule expires what is older than 10 s. Then a worker starts."""
    writer, producer = Index(store, "recent", rows=64), DueQueue(store, "recent", rows=128)
    terms = [f"term{n}" for n in range(200)]
    if subprocess.run(arguments, check=False).returncode:
        print("the command failed")
        return 2
    end = time.monotonic() + 25
    while time.monotonic() < end:
        store.transact(lambda tx: [writer.put(tx, term, b"v") for term in terms])
        time.sleep(1)
    store.transact(lambda tx: [writer.put(tx, term, b"v") or producer.add(tx, b"item") for term in terms])
    try:
        reader, worker = Index(store, "recent"), DueQueue(store, "recent")
    except (lhstore.Error, ValueError) as error:
        print("refused:", error)
        return 0
    with store.snapshot() as snapshot:
        items = len(worker.claim(1000, 60))
        own = sum(writer.get(snapshot, term) is not None for term in terms)
        got = sum(reader.get(snapshot, term) is not None for term in terms)
        listed = len(list(reader.list(snapshot)))
    if own != 200:
        print("too slow: the terms themselves have expired")
        return 2
    print(f"of 200 terms and items that were just written, a new worker gets {got} terms, lists {listed}, and claims {items} items")
    return 0 if got == listed == items == 200 else 1


def add(store):
    """add RECORDS: so many transactions each add 1 to a key of their own, and no worker folds them."""
    counts = Combiner(store, "counts")
    counts.define()
    from concurrent.futures import ThreadPoolExecutor
    def one(n):
        store.transact(lambda tx: [counts.add(tx, {(f"page{m}", "count"): 1}) for m in range(n, min(n + 50, int(arguments[0])))])
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(one, range(0, int(arguments[0]), 50)))
    return 0


def fold(store):
    """fold SECONDS: is a worker for that long."""
    counts = Combiner(store, "counts")
    counts.define()
    with counts.run():
        print("running", flush=True)
        time.sleep(int(arguments[0]))
    return 0


with lhstore.connect(addresses) as store:
    sys.exit({"expiry": expiry, "add": add, "fold": fold}[case](store))
