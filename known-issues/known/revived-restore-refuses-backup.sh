#!/usr/bin/env bash
# Node 3 dies during a restore, which ends well. The backup is moved, nodes 1 and 2 are lost, and the cluster is recovered
# from node 3. The backup should then refill the buckets from its new place. In the control run, it is not moved.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
up 3 --buckets 4; bulk 40000 2000; must $L backup "$D/backup"; lose 1 2 3; rm -rf "$D"/n[123]
up 3 --buckets 4
$L restore "file://$D/backup" >"$D/restore.out" 2>&1 & PID[restore]=$!
until (($(du -sm "$D/n3/current/log" | cut -f1) > 8)) || ! kill -0 "${PID[restore]}"; do sleep 0.02; done
lose 3
wait "${PID[restore]}" || finish 2 "the restore failed: $(tail -1 "$D/restore.out")"
trigger && mv "$D/backup" "$D/moved"
lose 1 2; rm -rf "$D"/n[12]; boot 1 2 3; sleep 8
$L recover --lost 1,2 --accept-loss; sleep 20
count --timeout 4s
((KEYS == 40000)) && finish 0 "RIGHT: the restore went on by itself"
$L recover --accept-loss --backup "$D/moved" >"$D/refill.out" 2>&1 && finish 0 "RIGHT: the backup was taken"
grep -q 'another cluster' "$D/refill.out" || finish 2 "the refill failed otherwise: $(tail -1 "$D/refill.out")"
finish 1 "WRONG: the backup that the cluster came from is refused as another cluster's"
