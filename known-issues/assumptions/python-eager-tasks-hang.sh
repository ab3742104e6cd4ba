#!/usr/bin/env bash
# An asyncio program uses asyncio.eager_task_factory (Python 3.12 and later), and a store with timeout=5. For three seconds its machine
# has no route to the node, so connect() fails at once. With CONTROL_RUN=1 the tasks are ordinary ones, under the same fault.
# Right: the call that was made meanwhile ends, with a result or an error, within its timeout and a margin.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
python_client
"$PY" -c 'import asyncio; asyncio.eager_task_factory' || finish 2 "SETUP: this needs Python 3.12"
# An address of this namespace alone, which has no other route.
ip address add 10.77.0.1/32 dev lo
LHSTORE_CLUSTER=10.77.0.1:$((PORT + 1))
start n1 "$LHSTORE_CLUSTER" "$LHSTORE_CLUSTER" --insecure; found

cat >"$D/worker.py" <<'END'
import asyncio, os, subprocess, sys, time
import lhstore.aio

address = os.environ["LHSTORE_CLUSTER"]

def route(action):
    subprocess.run(["ip", "address", action, "10.77.0.1/32", "dev", "lo"], check=True)

async def read(tx):
    return await tx.get("row", "column")

async def main():
    if not os.environ.get("CONTROL_RUN"):
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    async with lhstore.aio.connect(address, timeout=5) as store:
        await store.transact(read)
        route("del")
        began = time.monotonic()
        call = asyncio.ensure_future(store.transact(read))
        await asyncio.sleep(3)
        route("add")
        await asyncio.wait([call], timeout=40)
        await store.transact(read)
        if call.done():
            print(f"RIGHT: the call ended after {time.monotonic() - began:.1f} s with {call.exception() or call.result()!r}")
        else:
            print(f"WRONG: a call with timeout=5 still waits after {time.monotonic() - began:.0f} s, though later calls are served")
        sys.stdout.flush()
        os._exit(0 if call.done() else 1)

asyncio.run(main())
END
timeout 120 "$PY" "$D/worker.py" >"$D/worker.log" 2>"$D/errors.log"
grep -m1 AttributeError "$D/errors.log"
verdict=$(tail -1 "$D/worker.log")
case $verdict in
  RIGHT*) finish 0 "$verdict" ;;
  WRONG*) finish 1 "$verdict" ;;
  *) finish 2 "SETUP: the worker failed: $(tail -1 "$D/errors.log")" ;;
esac
