#!/usr/bin/env bash
# punching.sh CHECKOUT NEW_FOLDER DISK_MIB ext4|tmpfs PORT, as root: one node of that checkout on a file system of its own, under
# overwrites of real pages. It prints the mean MiB of each part in the second half, and the benchmark's figures.
set -eu
: "${PAGES:=60000}" "${RATE:=120}" "${RUN_SECONDS:=600}" "${RETENTION:=5s}" "${BENCH:=$1/bin/lhstore}"
lhstore=$1/bin/lhstore dir=$2 port=$5 data=$2/disk/cluster/node-1/data/current
export LHSTORE_CLUSTER=127.0.0.1:$port
mkdir -p "$dir/disk"
if [[ $4 == tmpfs ]]; then
  mount -t tmpfs -o "size=$3M" tmpfs "$dir/disk"
else
  truncate -s "$3M" "$dir/image" && mkfs.ext4 -q -m 0 -T largefile "$dir/image" && mount -o loop,noatime "$dir/image" "$dir/disk"
fi
trap '"$lhstore" cluster down --dir "$dir/disk/cluster" >/dev/null; umount "$dir/disk"; rm -f "$dir/image"' EXIT
"$lhstore" cluster up --dir "$dir/disk/cluster" --nodes 1 --replicas 1 --loops 1 --buckets 64 --port "$port" --memory 2GiB \
  --retention "$RETENTION" --set disk-reserve-bytes=$((128 << 20)) >/dev/null
"$BENCH" bench crawl --real-pages --pages "$PAGES" --load-only >/dev/null
read -r pid _ <"$dir/disk/cluster/node-1/pid"
"$BENCH" bench crawl --real-pages --pages "$PAGES" --rate "$RATE" --seconds "$RUN_SECONDS" --server-pids "$pid" --json >"$dir/bench.json" &
metric() { curl -s "http://$LHSTORE_CLUSTER/metrics" | awk -v name="lhstore_$1" '$1 == name { printf "%d", $2 / 1048576 }'; }
while kill -0 $! 2>/dev/null; do
  echo "$(metric rows_live_bytes) $(df -m --output=used "$dir/disk" | tail -1) $(du -sm "$data"/{values,rows,log} 2>/dev/null | cut -f1 | xargs)" \
    "$(metric rows_value_written_bytes_total) $(metric rows_value_moved_bytes_total) $(cut -d' ' -f1 /proc/loadavg)"
  sleep 5
done >"$dir/samples"
curl -s "http://$LHSTORE_CLUSTER/metrics" >"$dir/metrics"
tail -n $(($(wc -l <"$dir/samples") / 2)) "$dir/samples" | awk '
  NR == 1 { written = $6; moved = $7 } { for (i = 1; i <= 8; i++) sum[i] += $i; if ($2 > most) most = $2; w = $6; m = $7 }
  END { printf "live %d, used %d (most %d), values %d, tables %d, log %d, moved for each written %.2f, load %d\n",
    sum[1] / NR, sum[2] / NR, most, sum[3] / NR, sum[4] / NR, sum[5] / NR, (m - moved) / (w - written - m + moved), sum[8] / NR }'
jq -c '{perSecond, p50Millis, p99Millis, maxMillis, serverCpuMicrosPerCommit, failed, wrong: .verdict.wrong}' "$dir/bench.json"
