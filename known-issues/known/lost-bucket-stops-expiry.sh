#!/usr/bin/env bash
# docs/sweeps.md: "A bucket without a quorum makes it wait, while the other buckets go on". One replica, and node 4
# is down. Keys in the buckets of the other nodes must still expire. The control run leaves node 4 up.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
up 4 --replicas 1 --buckets 8
must $L expire set carts --column-prefix cart --after 5s
known buckets >"$D/buckets"; awk '$3 != 4 { print $2 }' "$D/buckets" >"$D/sound"
grep -q ' 4$' "$D/buckets" || finish 2 "node 4 has no bucket"
trigger && lose 4; use 1 2 3; sleep 3
{ sed 's/.*/put & cart secret/' "$D/sound"; echo commit; } >"$D/txn"; $L txn <"$D/txn" >/dev/null || finish 2 "no commit"
sleep 75
left=$(sed 's/.*/get & cart/' "$D/sound" | $L txn 2>&1 | grep -c secret)
$L sweeps; $L status | tail -n 8
((left == 0)) && finish 0 "RIGHT: all $(wc -l <"$D/sound") keys expired"
finish 1 "WRONG: 75 s after their write, a rule of 5 s has left $left of $(wc -l <"$D/sound") keys, each in another healthy bucket"
