#!/usr/bin/env bash
# Three nodes of 512 MiB with 12,000 values of about 1 KB, 13 MB in all. A follower is down for a moment, and misses more than
# the (lowered) tails keep. Meanwhile 2 MiB of the leader's value file become zeros, which nobody reads. The follower returns, so
# the leader reads the bucket through before it sends a copy.
# Right: the leader keeps running, mends those values from the sound replica, and the cluster is healthy within two minutes.
# CONTROL_RUN=1 leaves the file alone. KIB sets the size of the damage.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/mend-lib.sh"

SET=(--set early-split-bytes=1GiB --set tail-bytes=1MiB --set tail-disk-bytes=1MiB)
cluster 3 --buckets 1
pages old 6000 1040; sleep 2
place old1; read -r FOLLOWER _ <<<"$OTHERS"
stop "n$FOLLOWER"
pages new 6000 1040; sleep 5
place old1
FILE=$D/n$LEADER/current/values/1.values
(($(stat -c %s "$FILE") > 6 << 20)) || finish 2 "the values are not on the disk yet"
[ -n "${CONTROL_RUN:-}" ] || dd if=/dev/zero of="$FILE" bs=1K seek=2048 count="${KIB:-2048}" conv=notrunc,fsync status=none
node "$FOLLOWER"

began=$SECONDS
is_over() { ! alive "$LEADER" || $L status --check; }
sleep 10; within 120 is_over; over=$?
took=$((SECONDS - began))
alive "$LEADER" || finish 1 "the leader died after $took s: $(grep -m1 OutOfMemory "$D/n$LEADER.log")"
((over == 0)) || finish 1 "after $took s, $(curl -s "$(at "$LEADER")/metrics" | awk '/^lhstore_mends_total/ { print $2 + 0 }') of about 1,950 values are mended, and the follower still waits: $($L status | head -1)"
grep -q 'bucket 0: installed the snapshot' "$D/n$FOLLOWER.log" || finish 2 "the follower needed no copy"
keys=$($L scan --timeout 60s | wc -l)
((keys == 12000)) || finish 1 "a scan gave $keys keys of 12000"
finish 0 "healthy after $took s, the leader stayed up, and all keys are there"
