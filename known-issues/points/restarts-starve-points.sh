#!/usr/bin/env bash
# S3 is slow, so that a point takes over half a minute. For 100 s three nodes are killed and started in turn, each once the
# last is ready. Right: a point is finished meanwhile. Wrong: none is. CONTROL_RUN=1 restarts no node.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/points-lib.sh"
start_s3
for k in 1 2 3; do start "n$k" "$(at "$k")" "$(at 1 2 3)"; done
setup $L init --cluster "$(at 1 2 3)" --buckets 4 --timeout 60s
fill 1 100
setup on 1 backup s3://backups/live --continuous --every 1s
has_point() { [ -n "$(newest s3://backups/live)" ]; }
setup within 40 has_point
setup s3 latency=800
sleep 3
fill 1 100 new
since=$(date -u +%FT%T) restarts=0
for ((end = SECONDS + 100; SECONDS < end; restarts++)); do
  control && sleep 5 && continue
  k=$((restarts % 3 + 1))
  stop "n$k"
  start "n$k" "$(at "$k")" "$(at 1 2 3)"
  setup within 60 on "$k" node ready --machine "n$k"
done
stop n1 n2 n3
setup s3 latency=0
setup $L backup s3://backups/live --list
made=$(awk -v since="$since" '$1 ~ /^[0-9]/ && $1 >= since' "$D/setup.log" | wc -l)
finish $((made == 0)) "$made points were made in 100 s, beside $(control && echo 0 || echo "$restarts") restarts"
