#!/usr/bin/env bash
# Node 1 has 16 buckets, and sends two of them to a new node at 64 KiB/s. Most data of all its buckets is then deleted, and
# the space must return after the retention time. The control run adds no node.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
SET=(--set snapshot-bytes-per-second=64KiB); up 1 --replicas 1 --buckets 16 --retention 2s
bulk 3000 64000
size() { du -sm "$D/n1/current/values" | cut -f1; }
if trigger; then
  boot 2; receiving() { (($(du -sk "$D/n2/current/values" | cut -f1) > 0)) && $L status | grep -qi 'mov\|cop'; }
  within 45 receiving
fi
before=$(size); $L status
must $L delete --row-prefix bulk
freed() { (($(size) < before / 2)); }
within 90 freed && finish 0 "RIGHT: the values went from $before to $(size) MiB"
$L status
finish 1 "WRONG: 90 s after every key was deleted, with a retention of 2 s, the values take $(size) of $before MiB; hold-ups named: $(status '.holdups | tojson')"
