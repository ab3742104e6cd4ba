#!/usr/bin/env bash
# large-nodes.sh CHECKOUT CLUSTER_FOLDER RESULTS PORT: half an hour of `crawl` on a stopped cluster of one large node, which has
# 500,000 of its pages. A second node takes buckets from minute 8, the first is killed at 14, and again at 22, after which it erases ten times as fast.
set -u
lhstore=$1/bin/lhstore dir=$2 out=$3
export LHSTORE_CLUSTER=127.0.0.1:$4
mkdir -p "$out"
note() { echo "$(date +%s) $*" | tee -a "$out/events"; }
at() { sleep $((began + $1 * 60 > SECONDS ? began + $1 * 60 - SECONDS : 0)); }
crash() {
  read -r pid _ <"$dir/node-1/pid" && note kill && kill -9 "$pid"
  while kill -0 "$pid" 2>/dev/null; do sleep 0.2; done
  "$lhstore" cluster start 1 --dir "$dir" && note listens
}
note start && "$lhstore" cluster up --dir "$dir" --memory 8GiB --set moves-per-node=2 && note serves
"$lhstore" bench crawl --pages 500000 --rate 750 --warm-up 60 --seconds 1800 --timeout 60s --json >"$out/bench.json" &
bench=$! began=$((SECONDS + 60))
while kill -0 "$bench" 2>/dev/null; do
  read -r pid _ <"$dir/node-1/pid"
  echo "time $(date +%s) load $(cut -d' ' -f1 /proc/loadavg) descriptors $(find "/proc/$pid/fd" | wc -l)" \
    "$(curl -sm 5 "http://$LHSTORE_CLUSTER/metrics" | sed -n 's/^lhstore_\([a-z_]* \)/\1/p' | xargs)"
  sleep 10
done >"$out/samples" 2>/dev/null &
at 8 && note add && "$lhstore" cluster add --dir "$dir"
at 11 && note maintenance && "$lhstore" maintenance on --for 1h
at 14 && crash
at 22 && jq '.nodes[0].arguments += ["--set=erase-millis=8640000"]' "$dir/cluster.json" >"$out/cluster.json" &&
  cp "$out/cluster.json" "$dir/cluster.json" && crash
wait
note end && "$lhstore" status
