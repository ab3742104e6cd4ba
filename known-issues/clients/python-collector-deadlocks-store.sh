#!/usr/bin/env bash
# A generator with `with store.snapshot()` is left half-read in a reference cycle. Python's collector later closes it on
# whichever thread allocates. On the store's own thread, Snapshot.close() waits for that thread, and every call of every
# thread then hangs for ever. The control closes the generator itself.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
python_client
cluster 3
timeout 150 "$PY" "$HERE/python_abandoned_generator.py" >"$D/generator.out" 2>&1
results 1 generator
((hung == 0)) || finish 1 "WRONG: after $calls listings the store hung for over 40 s with a timeout of 5 s (another thread's transact hung too: $others_hung)"
((calls == 3000)) || finish 2 "the worker ended after $calls listings"
finish 0 "right: $calls listings ended"
