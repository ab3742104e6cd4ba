#!/usr/bin/env bash
# Packets of over LONGEST bytes don't reach node 5, as with a wrong MTU on one side, while all that it sends arrives.
# The file must still split, and a drain of another node must end. The control run kills node 5 instead.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
marked; up 5 --buckets 2 --bucket-size 1MiB
if trigger; then nft "table inet links { chain out { type filter hook output priority 0; meta skgid 7005 ct mark set 5;
  ct mark 5 meta skgid != 7005 meta length > ${LONGEST:-1500} drop; }; }" || finish 2 "nft failed"
else lose 5; fi
use 1 2 3 4; sleep 4
bulk 6000 4000
must $L node drain 4
settled() { status '"\(.buckets) \([.nodes[] | select(.id == 4) | .replicas] | add // 0)"' >"$D/now"; read -r buckets held <"$D/now"; ((buckets >= 16 && held == 0)); }
within 100 settled && finish 0 "RIGHT: $buckets buckets, and node 4 is empty"
$L status
finish 1 "WRONG: after 100 s, 24 MB are in $buckets buckets of 1 MiB, and the draining node 4 still has $held replicas"
