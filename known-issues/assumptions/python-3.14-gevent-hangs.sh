#!/usr/bin/env bash
# Under Python 3.14 and gevent's monkey.patch_all(), a program calls its blocking store (timeout=5) from a coroutine, as
# python/tests/test_gevent.py does under 3.12. With CONTROL_RUN=1 nothing is patched. Right: the call ends within its timeout and a margin.
# PYTHON, or else what .ci/run installs, must be an interpreter of 3.14 or later, with gevent, pip, setuptools, grpcio-tools and the package's dependencies.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"
: "${PYTHON:=$root/build/python-3.14/bin/python}"
python_client
"$PY" -c 'import gevent, sys; sys.exit(sys.version_info < (3, 14))' || finish 2 "SETUP: set PYTHON to a Python 3.14 with gevent"
start n1 "$(at 1)" "$(at 1)"; found

cat >"$D/worker.py" <<'END'
import os
if not os.environ.get("CONTROL_RUN"):
    from gevent import monkey
    monkey.patch_all()
import asyncio, lhstore

async def handler(store):
    store.transact(lambda tx: tx.put("row", "column", b"2"))

with lhstore.connect(os.environ["LHSTORE_CLUSTER"], timeout=5) as store:
    store.transact(lambda tx: tx.put("row", "column", b"1"))
    print("connected", flush=True)
    try:
        asyncio.run(handler(store))
    except lhstore.Error:
        pass
print("ended", flush=True)
END
timeout -s KILL 45 "$PY" "$D/worker.py" >"$D/worker.log" 2>"$D/errors.log" &
wait $! 2>/dev/null
grep -q connected "$D/worker.log" || finish 2 "SETUP: the worker failed: $(tail -1 "$D/errors.log")"
grep -q ended "$D/worker.log" && finish 0 "RIGHT: the call and the program have ended"
finish 1 "WRONG: a call with timeout=5 had not ended after 40 s: $(grep -m1 -o '^RuntimeError: Cannot enter into task' "$D/errors.log")"
