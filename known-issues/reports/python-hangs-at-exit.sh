#!/usr/bin/env bash
# Four short Python programs, on a healthy node, leave a snapshot or a store to be closed as the interpreter ends: by a generator
# that was not read to its end, or by an object's __del__. Control: each finishes its generator, or drops its object, before it ends.
# Right: each process ends (every call keeps its timeout, which is 2 s here).
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
python_client
cluster 1 --replicas 1
printf 'put page a 1\nput page b 2\nput page c 3\ncommit\n' | $L txn >/dev/null 2>&1 || finish 2 "the keys were not written"
stuck=()
for case in peek fails own-store wrapper; do
  timeout -s KILL 15 "$PY" "$HERE/python_exits.py" "$LHSTORE_CLUSTER" "$case" >"$D/$case.out" 2>&1 &
  wait $! 2>/dev/null; code=$?
  grep -q '^last statement' "$D/$case.out" || finish 2 "$case did not get to its end: $(tail -1 "$D/$case.out")"
  echo "$case: exit $code"
  ((code != 137)) || stuck+=("$case")
done
((${#stuck[@]} == 0)) || finish 1 "${#stuck[@]} of 4 programs had run their last statement, and were still alive after 15 s: ${stuck[*]}"
finish 0 "all 4 programs ended"
