#!/usr/bin/env bash
# A cluster has got a combiner's queued additions by `import`, and `import --finish`; its worker has yet to fold
# them. Its changes are copied to a second cluster as feeds.md shows: `changes --feed | import -`. There the operator runs
# `import --finish`, as the import asks, and starts a worker. Right: it folds all 20,000 additions.
# The control run copies with `export | import -`.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../reports/sites-lib.sh"
export XDG_STATE_HOME=$D/state
python_client; site 1; site 2
N=20000 A=$(at 1) B=$(at 2)
must "$PY" "$HERE/recipes_user.py" add "$A" $N
must $L export "$D/all.jsonl" --cluster "$A"
stop n1; rm -rf "$D/n1"; site 1
must $L feed create copy --cluster "$A"
must $L import "$D/all.jsonl" --finish --cluster "$A"
if [[ $TRIGGER ]]; then $L changes --feed copy --cluster "$A"; else $L export - --cluster "$A"; fi |
  $L import - --cluster "$B" || finish 2 "the copy failed"
export LHSTORE_CLUSTER=$B
$L import --finish || finish 2 "import --finish failed"
"$PY" "$HERE/recipes_user.py" fold "$B" 200 >"$D/worker.log" 2>&1 & PID[worker]=$!
all() { (($($L scan --column-prefix count | wc -l) == N)); }
within 60 all && finish 0 "all $N additions were folded"
$L observers | cut -c1-200
again=$($L import --finish 2>&1)
within 45 all && finish 1 "the additions were folded only after a second import --finish"
finish 1 "$($L scan --column-prefix count | wc -l) of $N additions were folded, and the folds ask for import --finish, which says \"$again\""
