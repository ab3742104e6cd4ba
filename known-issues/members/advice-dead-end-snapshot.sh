#!/usr/bin/env bash
# Three nodes. Node 2 restarts after missing much, and is taking a snapshot when node 1 is lost for good. Node 3 has every commit.
# The operator does all that `status` and `recover` say. Right: the bucket then serves again.
# The settings only make a small bucket behave like a large one. CONTROL_RUN=1: node 2 restarts once node 1 is lost, and takes no snapshot.
. "$(dirname "$0")/../lib/lib.sh"; . "$FAULTS/recover-lib.sh"; . "$HERE/advice-lib.sh"
SET=(--set tail-bytes=1MiB --set tail-disk-bytes=1MiB --set snapshot-bytes-per-second=512KiB --set leaders-per-node=1 --set early-split-bytes=1GiB)
up 3 --buckets 1
lose 2
head -c 500000 /dev/urandom | base64 -w0 >"$D/value"
for i in $(seq 24); do echo "{\"row\":\"big$i\",\"value\":\"$(<"$D/value")\"}"; done >"$D/big.jsonl"; must $L import "$D/big.jsonl"
must $L put row value
if [[ ${CONTROL_RUN:-} ]]; then
  lose 1; boot 2; sleep 10
else
  boot 2; within 60 grep -q 'bucket 0: taking a snapshot' "$D/n2.log" || finish 2 "node 2 took no snapshot"
  lose 1; sleep 10
  grep -q 'bucket 0: installed' "$D/n2.log" && finish 2 "the snapshot was whole too soon"
fi
SET=()
follow_advice 1 row value
