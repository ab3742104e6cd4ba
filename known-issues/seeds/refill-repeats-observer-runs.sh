#!/usr/bin/env bash
# A backup has 1,000 pending notifications, whose runs then all commit. A bucket loses its disk, and is refilled.
# Right: no notification gets a second committed run. (recovery.md admits this.) In the control, the backup comes after the runs.
source "$(dirname "$0")/../lib/lib.sh"; source "$FAULTS/recover-lib.sh"; source "$HERE/seeds-lib.sh"
CONTROL=1
up 3 --replicas 1 --buckets 2
must helper define "$LHSTORE_CLUSTER" index c
seq 1000 | sed 's/.*/{"row":"k&","column":"c","value":"v"}/' >"$D/keys.jsonl"; must $L import "$D/keys.jsonl"
is_control || must $L backup "file://$D/backup"
[[ $(helper pending "$LHSTORE_CLUSTER" index) == 1000 ]] || finish 2 "the observer did not run for all keys"
is_control && must $L backup "file://$D/backup"
survey; pick ' [23]$'; lose "$A"; use $(besides "$A"); accept_loss "$A" --backup "file://$D/backup"; cat "$D/recover.out"
again=$(helper pending "$LHSTORE_CLUSTER" index) || finish 2 "the observer did not get idle"
((again == 0)) && finish 0 "RIGHT: no run is repeated"
finish 1 "WRONG: $again of 1000 notifications are handled a second time"
