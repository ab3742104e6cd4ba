#!/usr/bin/env bash
# only a bucket without a quorum makes a sweep wait. The link between one node and the oracle's leader is down.
# Every group keeps its quorum, and clients reach all nodes. The control run leaves the link up. It needs root.
[ -n "${IN_NAMESPACE:-}" ] || exec env IN_NAMESPACE=1 unshare --net "$0"
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/history-lib.sh"
ip link set lo up
# Each node has a group id of its own, by which nftables tells who connects.
node() { L="setpriv --regid=$((7000 + $1)) --clear-groups $L" start "n$1" "$(at "$1")" "$LHSTORE_CLUSTER"; }
cluster 3
seq -f '{"row":"site/%g","column":"content","value":"x"}' 3000 | $L import - || finish 2 "no import"
within 60 $L status --check || finish 2 "not healthy"
issued() { curl -s "http://$(at "$1")/metrics" | awk '$1 ~ /^lhstore_timestamps(_total)?$/ { print int($2) }'; }
oracle=$(for k in 1 2 3; do echo "$(issued $k) $k"; done | sort -n | tail -1 | cut -d' ' -f2)
other=$((oracle == 3 ? 2 : 3))
[ -n "${CONTROL_RUN:-}" ] || nft -f - <<END || finish 2 "nft failed"
table inet links { chain out { type filter hook output priority 0;
  meta skgid $((7000 + oracle)) tcp dport $((PORT + other)) drop
  meta skgid $((7000 + other)) tcp dport $((PORT + oracle)) drop
}
}
END
sleep 10
timeout 75 $L delete --row-prefix site/ 2>"$D/delete.err" && [ "$($L scan --row-prefix site/ | wc -l)" = 0 ] && finish 0 "the sweep ended"
$L status
left=$($L scan --row-prefix site/ | wc -l; exit "${PIPESTATUS[0]}") || finish 2 "the cluster serves no scan"
seq -f '{"row":"other/%g","column":"content","value":"x"}' 3000 | $L import - && writes="take writes" || writes="serve reads"
finish 1 "with the link $oracle-$other down, all buckets $writes, but after 75 s the sweep has left $left of 3000 keys: $(tail -1 "$D/delete.err")"
