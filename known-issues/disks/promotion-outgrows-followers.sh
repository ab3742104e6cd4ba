#!/usr/bin/env bash
# Two of a standby's three nodes have little room beyond their reserve, and the third has plenty. The source deletes its keys,
# and is lost. With CONTROL_RUN=1 the third node has as little room as the others.
# Right (standby.md): with too little room, a standby "still serves its last snapshot, and can be promoted".
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

count=3000 tight=2; [ -z "${CONTROL_RUN:-}" ] || tight=3
export NODE_OPTIONS="--set disk-reserve-bytes=48MiB --set early-split-bytes=1GiB --set checkpoint-bytes=8MiB"
start source "$(at 9)" "$(at 9)"
for k in 1 2 3; do FILE_SYSTEM=tmpfs disk "n$k" 1024; done
cluster 3 --buckets 4
$L init --cluster "$(at 9)" --replicas 1 >/dev/null || finish 2 "SETUP: the source's init failed"
[ "$(LHSTORE_CLUSTER=$(at 9) keys put 0 $count 20 100000)" = $count ] || finish 2 "SETUP: the keys were not stored"
standby_is() { $L standby status | grep -q "$1"; }
$L standby start --of "$(at 9)" >/dev/null || finish 2 "SETUP: the standby did not start"
within 60 standby_is ^following || finish 2 "SETUP: the standby does not follow"
sleep 5
for k in $(seq $tight); do leave "n$k" 58; done
sleep 2
kill -STOP "${PID[n1]}" "${PID[n2]}" "${PID[n3]}"
[ "$(LHSTORE_CLUSTER=$(at 9) keys delete 0 $count 20)" = $count ] || finish 2 "SETUP: the keys were not deleted"
kill -CONT "${PID[n1]}" "${PID[n2]}" "${PID[n3]}"
sleep 12
stop source
$L standby promote --timeout 20s || finish 2 "NOT REACHED: the promotion did not begin"
has_ended() { standby_is ^promoted && ! standby_is 'taking back'; }
within 45 has_ended && finish 0 "RIGHT: the promotion has ended, and node 1 has $(free_mib n1) MiB free"
$L status
$L scan --row-prefix none --timeout 5s
finish 1 "WRONG: the promotion stands still, and node 1 has $(free_mib n1) MiB free"
