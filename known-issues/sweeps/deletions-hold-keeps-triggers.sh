#!/usr/bin/env bash
# a hold of deletions, which every backup leaves for 8 days, costs a small record for each deleted key.
# Here no key is written or deleted: an observer is triggered 600,000 times. The control run takes no hold.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/history-lib.sh"
SETS="--set erase-millis=60000" # So that all tables are compacted within a minute.
cluster 1 --replicas 1 --retention 2s
from=$($L changes --from 0 2>&1 >/dev/null | sed -n 's/.*timestamp \([0-9]*\).*/\1/p')
[ -n "${CONTROL_RUN:-}" ] || $L hold create feed --deletions-only --for 8d --at "$from" || finish 2 "no hold"
program Triggers "$LHSTORE_CLUSTER" || finish 2 "the triggers failed"
kib() { du -ck "$D"/n1/current/rows/*.sst | tail -1 | cut -f1; }
small() { (($(kib) < 2048)); }
sleep 30
within 80 small && finish 0 "the tables take $(kib) KiB"
finish 1 "with $($L scan | wc -l) keys, $($L changes --from "$from" 2>/dev/null | wc -l) changes and nothing pending, the tables keep $(kib) KiB after compaction"
