#!/usr/bin/env bash
# Values of 20 KB fill a disk until puts are refused. A tenth of the keys are deleted, which is twice what puts need to resume.
# With CONTROL_RUN=1 a third are.
# Right: after the retention time (10 s) the space is back, and puts resume.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

share=10; [ -z "${CONTROL_RUN:-}" ] || share=3
NODE_OPTIONS="--set checkpoint-bytes=8MiB" # keeps the log's size out of the matter
disk n1 4096; leave n1 1100
cluster 1 --replicas 1 --retention 10s
stored=$(keys put 0 1000000 24 20000)
grep -q 'is full' "$D/keys.log" || finish 2 "NOT REACHED: the puts ended at $stored keys: $(tail -1 "$D/keys.log")"
before=$(mib "$D/n1/current/values") deleted=$((stored / share))
(($(keys delete 0 "$deleted" 24) == deleted)) || finish 2 "SETUP: the keys were not deleted"
gone=$((deleted * 20000 >> 20))
returned() { ((before - $(mib "$D/n1/current/values") >= gone / 2)) && $L put probe value --timeout 3s; }
within 80 returned && finish 0 "RIGHT: puts resumed, and the values went from $before to $(mib "$D/n1/current/values") MiB"
puts="have resumed"; $L put probe value --timeout 3s >/dev/null 2>&1 || puts="are refused"
finish 1 "WRONG: 80 s after $gone MiB were deleted, the values take $(mib "$D/n1/current/values") MiB ($before before), and puts $puts"
