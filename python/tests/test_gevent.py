"""The blocking client in a process that gevent has patched, before the package was imported or after."""

import subprocess
import sys

import pytest
from conftest import ROOT, LocalCluster

#: From 3.14 on, asyncio keeps the running task for each thread. `.ci/run` installs that version.
PYTHONS = [sys.executable, *map(str, ROOT.glob("build/python-3.*/bin/python"))]

PATCH = "from gevent import monkey; monkey.patch_all()\n"
IMPORT = "import lhstore\n"

PROGRAM = """
import asyncio, gevent, os, sys
addresses, row = sys.argv[1].replace("127.0.0.1", "localhost"), sys.argv[2]

def add(tx):
    tx.put(row, "n", b"%d" % (int(tx.get(row, "n") or 0) + 1))

async def own(store):
    loop = asyncio.get_running_loop()
    store.transact(add)
    async with lhstore.aio.connect(addresses, timeout=120) as third, third.snapshot() as snapshot:
        count = await snapshot.get(row, "n")
    with lhstore.connect(addresses, timeout=120):
        await asyncio.sleep(0.01)
    assert asyncio.get_running_loop() is loop
    return count

with lhstore.connect(addresses, timeout=120) as first, lhstore.connect(addresses, timeout=120) as second:
    gevent.joinall([gevent.spawn(store.transact, add) for store in [first, second] * 5], raise_error=True)
    first.observers.define(row)
    with first.observers.run(row, lambda tx, *key: add(tx)):
        second.transact(lambda tx: tx.trigger(row, row))
        while second.observers.backlog(row):
            gevent.sleep(0.05)
    first.observers.drop(row)
    print(asyncio.run(own(first)).decode(), flush=True)
    if (child := os.fork()) == 0:
        first._loop._loop.call_soon(lambda: print("the child runs its parent's loop", flush=True))
        gevent.sleep(0.3)
        with lhstore.connect(addresses, timeout=120) as its_own:
            its_own.transact(add)
        os._exit(0)
    os.waitpid(child, 0)
    print(first.transact(lambda tx: tx.get(row, "n")).decode())
"""


@pytest.mark.parametrize("python", PYTHONS)
@pytest.mark.parametrize("start", [PATCH + IMPORT, IMPORT + PATCH], ids=["patched first", "imported first"])
def test_greenlets_stores_loops_and_children_do_not_disturb_each_other(
    cluster: LocalCluster, row: str, start: str, python: str
) -> None:
    command = [python, "-W", "ignore", "-c", start + PROGRAM, cluster.addresses, row]
    done = subprocess.run(command, capture_output=True, text=True, timeout=240, check=False)
    assert (done.returncode, done.stderr, done.stdout) == (0, "", "12\n13\n")
