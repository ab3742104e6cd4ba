#!/usr/bin/env bash
# A cluster takes a backup, whose chain keeps the names of deleted keys for eight days. Then one bucket gets 20 million
# deletions, as a queue's row does in a week at 33 a second. To be quick, they are of the same 200,000 keys, and the
# retention time is short. Then the bucket is to get one more replica. There is no fault.
# Right: it gets it.
# Wrong: its copy is dropped again and again. A repair, a drain and a move take the same path.
# CONTROL_RUN=1 makes as many puts in place of the deletions.
source "$(dirname "$0")/../lib/lib.sh"
export LHSTORE_CLUSTER; LHSTORE_CLUSTER=$(at 1 2)
keys=20000000 # Early splits are put off, so that the control has one bucket too.
for k in 1 2; do MEMORY=1GiB start "n$k" "$(at "$k")" "$LHSTORE_CLUSTER" --set early-split-bytes=64MiB; done
$L init --timeout 90s --replicas 1 --buckets 1 --retention 5s >"$D/init.log" 2>&1 || finish 2 "init failed: $(tail -1 "$D/init.log")"
$L put frontier head 0 >/dev/null && $L backup "$D/backup" >"$D/backup.log" 2>&1 || finish 2 "no backup: $(tail -1 "$D/backup.log")"
what=$([ -n "${CONTROL_RUN:-}" ] && echo '"value":""' || echo '"deleted":true')
awk -v what="$what" 'BEGIN { for (i = 0; i < 200000; i++) printf "{\"row\":\"u%d\",%s}\n", i, what }' >"$D/lines"
for ((i = 0; i < keys; i += 200000)); do cat "$D/lines"; done |
  $L import - >"$D/import.log" 2>&1 || finish 2 "the import failed: $(tail -1 "$D/import.log")"
echo "imported after $SECONDS s"
sleep 15
$L configure --replicas 2 >/dev/null || finish 2 "the replicas were not changed"
began=$SECONDS
dropped() { cat "$D"/n?.log | grep -c 'dropped a snapshot that was cut short'; }
copied() { $L status | grep -q '^replicas  2 of each bucket; 0 under-replicated, 0 without a leader, 0 moving$'; }
until copied || (($(dropped) >= 3 || SECONDS - began > 150)); do sleep 3; done
grep -h 'snapshot' "$D"/n?.log | sort | cut -c1-200 | tail -20
$L status
! copied || finish 0 "the bucket was copied in $((SECONDS - began)) s"
(($(dropped) >= 2)) || finish 2 "the copy was still under way after $((SECONDS - began)) s"
finish 1 "the bucket has no second replica after $((SECONDS - began)) s, and $(dropped) copies were dropped"
