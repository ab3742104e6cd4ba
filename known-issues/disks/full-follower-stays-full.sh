#!/usr/bin/env bash
# Three nodes, of which node 3 has the least room. Puts fill it, and go on without it. Then every key is deleted, as
# docs/operations.md advises. With CONTROL_RUN=1 node 3 has as much room as the others.
# Right: after the retention time node 3 has its space back too, and the cluster is healthy.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/disk-lib.sh"

room=450; [ -z "${CONTROL_RUN:-}" ] || room=1000
for k in 1 2 3; do disk "n$k" 4096; done; leave n1 1000; leave n2 1000; leave n3 $room
cluster 3 --retention 5s
stored=0
for _ in $(seq 10); do
  stored=$(keys put "$stored" $((stored + 500)) 24 50000)
  $L status 2>/dev/null | grep -q 'disk full' && break
done
[ -n "${CONTROL_RUN:-}" ] || within 10 bash -c "$L status | grep -q 'disk full'" || finish 2 "NOT REACHED: node 3 is not full after $stored keys"
(($(keys delete 0 "$stored" 24) == stored)) || finish 2 "SETUP: the keys were not deleted"
freed() { (($(mib "$D/n1/current/values") < 20 && $(mib "$D/n2/current/values") < 20)); }
within 60 freed || finish 2 "NOT REACHED: nodes 1 and 2 have not freed the space"
within 60 $L status --check && finish 0 "RIGHT: the cluster is healthy, and node 3 has $(mib "$D/n3/current/values") MiB of values"
finish 1 "WRONG: the store is empty, but 60 s after the others freed the space node 3 still has $(mib "$D/n3/current/values") MiB of values: $($L status 2>/dev/null | grep -E '^(health|may fail)' | xargs)"
