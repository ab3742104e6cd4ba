#!/usr/bin/env bash
# a key stays only until the first pass after it is due. Two nodes of four die, one after the other, and every bucket
# goes on serving. The control run kills only one.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/history-lib.sh"
SETS="--set repair-millis=5000"
cluster 4
$L expire set carts --column-prefix cart --after 5s || finish 2 "no rule"
repaired() { $L status --json | jq -e '.underReplicated == 0 and ([.nodes[] | select(.up | not)] | length) == 1'; }
stop n4; sleep 10
within 60 repaired || finish 2 "node 4 was not replaced"
sleep 5
[ -n "${CONTROL_RUN:-}" ] || stop n3
sleep 5
for k in $(seq 100); do echo "{\"row\":\"user$k\",\"column\":\"cart\",\"value\":\"x\"}"; done | $L import - || finish 2 "the cluster does not serve"
sleep 45
left=$($L scan | wc -l; exit "${PIPESTATUS[0]}") || finish 2 "the cluster does not serve"
$L sweeps; $L status | grep -i "expir\|sweep\|clock"
((left == 0)) && finish 0 "all keys have expired"
finish 1 "45 s after their writes, a rule of 5 s has left $left of 100 keys, while all buckets serve and its passes end as usual"
