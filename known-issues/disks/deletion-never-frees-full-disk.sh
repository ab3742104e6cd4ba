#!/usr/bin/env bash
# Needs root. One node takes values of 800 bytes until it refuses them for its full disk. Then `delete --row-prefix` takes all keys.
# No other program writes to that disk. Right: the deletion goes on, as the runbook says, and never stands still for a minute.
# The control stops the puts at half of the disk. DISK is in MiB. NO_PARITIES=1 keeps deleting the tables' parities, to show the cause.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"
size=${DISK:-400}
disk n1 "$size"
cluster 1 --replicas 1 --retention 3s --buckets 4
mib() { du -sm "$D/n1/current/$1" 2>/dev/null | cut -f1; }
look() { echo "$(free_mib n1) MiB free, $(mib rows) in $(find "$D/n1/current/rows" -name '*.sst' | wc -l) tables, $(mib parities) in parities"; }
count=$((size * 10000)); [ -z "${CONTROL_RUN:-}" ] || count=$((size * 250))
stored=$(keys put 0 "$count" 24 800)
[ -n "${CONTROL_RUN:-}" ] || grep -q 'is full' "$D/keys.log" || finish 2 "NOT REACHED: the disk did not fill: $(tail -1 "$D/keys.log")"
before=$(look); echo "$stored keys: $before"
$L delete --row-prefix k >"$D/delete.log" 2>&1 & PID[delete]=$!
seen='' moved=$SECONDS
for ((end = SECONDS + ${PATIENCE:-130}; SECONDS < end; )); do
  [ -z "${NO_PARITIES:-}" ] || rm -f "$D"/n1/current/parities/*.parity
  now=$(tail -1 "$D/delete.log")
  [[ $now != deleted* ]] || finish 0 "RIGHT: $now"
  [ "$now" = "$seen" ] || { seen=$now moved=$SECONDS; }
  ((SECONDS - moved < ${STILL:-60})) || finish 1 "WRONG: stuck for ${STILL:-60} s at '$now' of $stored, with $(look). Before the deletion: $before"
  ((SECONDS % 20)) || echo "$now $(look)"
  sleep 1
done
finish 0 "RIGHT: the deletion still goes on: $seen"
