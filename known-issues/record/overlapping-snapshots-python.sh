#!/usr/bin/env bash
# No fault. One Python process starts 25 transactions a second. Each reads, waits for longer than the retention time, reads
# again and commits. So its oldest open snapshot is another one every 40 ms. Control: 3 a second.
# Right: no open snapshot becomes too old. RETENTION=60 LIFE=75 shows the same with the default retention time.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
python_client
: "${RETENTION:=5}" "${LIFE:=15}"
cluster 3 --retention "${RETENTION}s"
gap=0.04; [ -z "${CONTROL_RUN:-}" ] || gap=0.33
timeout 170 "$PY" "$HERE/overlapping_snapshots.py" "$LHSTORE_CLUSTER" "$gap" "$LIFE" 40 >"$D/out" 2>&1
tail -n 5 "$D/out"
read -r _ good old other stall < <(grep '^result' "$D/out") || finish 2 "the program gave no result"
((stall < 5000)) || finish 2 "the program itself was paused for $stall ms"
verdict="$old of $((good + old + other)) open snapshots were too old after $LIFE s, with no fault (longest pause of the client $stall ms)"
((old == 0)) || finish 1 "WRONG: $verdict"
((good > 50)) || finish 2 "only $good transactions committed"
finish 0 "RIGHT: $verdict"
