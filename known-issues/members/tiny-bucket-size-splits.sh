#!/usr/bin/env bash
# `configure --bucket-size 256B` on a store of 20 rows of 100 KB. Buckets never merge. Control: 256MiB.
# Right: it is refused, or the file stops at a size that its rows could fill.
. "$(dirname "$0")/../lib/lib.sh"
. "$FAULTS/client-lib.sh"
cluster 1 --replicas 1
for k in $(seq 20); do echo "{\"row\":\"k$k\",\"value\":\"$(head -c 75000 /dev/urandom | base64 -w0)\"}"; done | $L import - || finish 2 "the import failed"
$L configure --bucket-size "256${CONTROL_RUN:+Mi}B" || finish 0 "the size was refused"
many() { (($($L status --json | jq .buckets) > 400)); }
within 30 many && finish 1 "20 rows are in over 400 buckets"
finish 0 "the file stayed under 400 buckets"
