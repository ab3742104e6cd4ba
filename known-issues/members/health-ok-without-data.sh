#!/usr/bin/env bash
# Node 2 restarts after missing much. It drops its copy of the only bucket and takes a snapshot. Right: /health gives 503 until it has
# caught up, as `node ready` says. The settings only make a small bucket behave like a large one.
# CONTROL_RUN=1: node 2 misses nothing.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/recover-lib.sh"
SET=(--set tail-bytes=1MiB --set tail-disk-bytes=1MiB --set snapshot-bytes-per-second=256KiB --set leaders-per-node=1 --set early-split-bytes=1GiB)
up 3 --buckets 1
health() { curl -s -m 5 -o /dev/null -w '%{http_code}' "http://$(at 2)/health"; }
is_ok() { [[ $(health) == 200 ]]; }
lose 2
if [[ ! ${CONTROL_RUN:-} ]]; then
  head -c 500000 /dev/urandom | base64 -w0 >"$D/value"
  for i in $(seq 24); do echo "{\"row\":\"big$i\",\"value\":\"$(<"$D/value")\"}"; done >"$D/big.jsonl"; must $L import "$D/big.jsonl"
fi
must $L put row value
boot 2
[[ ${CONTROL_RUN:-} ]] || within 60 grep -q 'bucket 0: taking a snapshot' "$D/n2.log" || finish 2 "node 2 took no snapshot"
within 150 is_ok || finish 2 "/health never gave 200"
sleep 5
$L node ready 2 >"$D/ready" 2>&1 && finish 0 "RIGHT: once /health gave 200, node 2 had caught up"
is_ok || finish 0 "RIGHT: /health gives 503 while node 2 catches up"
metrics=$(curl -s "http://$(at 2)/metrics" | grep -E '^lhstore_(healthy|replicas|replicas_unproven) ' | xargs)
# What a rolling restart that goes by /health does next
kill "${PID[n1]}"; sleep 3
$L get row --timeout 5s >/dev/null 2>&1; code=$?
finish 1 "WRONG: /health gave 200 ($metrics) while node 2 had no copy of its bucket, and \`node ready\` said \"$(tail -1 "$D/ready")\"; with node 1 then stopped, get exits $code"
