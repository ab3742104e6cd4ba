#!/usr/bin/env bash
# punching-power-cuts.sh CHECKOUT NEW_FOLDER ext4|xfs PORT, as root: cuts the power of one node with one replica while it punches,
# with erasure beside that. At the end the crawl's audit must pass, and the node must never have met damage.
set -eu
[[ ${UNSHARED:-} ]] || UNSHARED=1 exec unshare --mount "$0" "$@"
: "${PAGES:=12000}" "${DISK_MIB:=1250}" "${RATE:=120}" "${RUN_SECONDS:=240}" "${BACKUP_AT_CUT:=-1}"
lhstore=$1/bin/lhstore dir=$2
export LHSTORE_CLUSTER=127.0.0.1:$4
mkdir -p "$dir/disk"
truncate -s "${DISK_MIB}M" "$dir/image"
"mkfs.$3" -q "$dir/image"
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$dir/image" "$dir/backup"' EXIT

power_on() {
  mount -o loop "$dir/image" "$dir/disk"
  "$lhstore" node --data "$dir/disk/data" --listen "$LHSTORE_CLUSTER" --join "$LHSTORE_CLUSTER" --memory 1GiB \
    --set disk-reserve-bytes=64MiB --set checkpoint-bytes=16MiB --set erase-millis=60000 >>"$dir/node.log" 2>&1 &
  node=$!
}
metric() { curl -s -m 5 "http://$LHSTORE_CLUSTER/metrics" | awk -v name="lhstore_$1" '$1 == name { printf "%d", $2 / 1048576 }'; }

power_on
"$lhstore" init --replicas 1 --buckets 16 --retention 5s
"$lhstore" bench crawl --real-pages --pages "$PAGES" --load-only
"$lhstore" bench crawl --real-pages --pages "$PAGES" --rate "$RATE" --seconds "$RUN_SECONDS" >"$dir/crawl.log" 2>&1 &
crawl=$!
for ((cuts = 0, end = SECONDS + RUN_SECONDS - 45; SECONDS < end; cuts++)); do
  sleep 10
  ((cuts != BACKUP_AT_CUT)) || "$lhstore" backup "$dir/backup"
  echo "MiB: live $(metric rows_live_bytes), punched $(metric rows_value_punched_bytes), moved $(metric rows_value_moved_bytes_total)," \
    "free $(df -m --output=avail "$dir/disk" | tail -1)"
  # The cut should come while records are half erased.
  blanks=$dir/disk/data/current/values/blanks
  for ((wait_end = SECONDS + 10; SECONDS < wait_end; )); do [[ ! -s $blanks ]] || break; done
  sleep "0.00$((RANDOM % 10))"
  kill -STOP "$node"
  [[ ! -e $blanks ]] || echo "cut during a punch"
  xfs_io -x -c shutdown "$dir/disk"
  kill -KILL "$node"
  wait "$node" 2>/dev/null || true
  umount "$dir/disk"
  power_on
done
# 3 means that some transactions failed, as they may while no node runs.
wait "$crawl" || (($? == 3))
tail -n 12 "$dir/crawl.log"
if grep -i -e damaged -e UNAUDITED "$dir"/*.log; then exit 1; fi
echo "PASSED: $cuts cuts"
