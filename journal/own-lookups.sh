#!/usr/bin/env bash
# The crawl beyond memory of own-lookups.md: own-lookups.sh CHECKOUT FOLDER PORT SERVER_CORES OTHER_CORES. A new folder is filled first.
set -eu
: "${PAGES:=3000000}" "${AT_ONCE:=96}" "${WARM_UP:=40}" "${RUN_SECONDS:=180}" "${MEMORY:=512MiB}" "${DROP:=1}" "${CLIENTS:=2}"
lhstore=$1/bin/lhstore dir=$2 port=$3
export LHSTORE_CLUSTER=127.0.0.1:$port
if [[ ! -d $dir ]]; then
  "$lhstore" cluster up --dir "$dir" --nodes 3 --buckets 64 --port "$port" --memory "$MEMORY" >/dev/null
  "$lhstore" cluster down --dir "$dir" >/dev/null
  for data in "$dir"/node-*/data; do "$1/bin/lab" fill --pages "$PAGES" "$data" >/dev/null & done
  wait
fi
taskset -c "$4" "$lhstore" cluster up --dir "$dir" --memory "$MEMORY" >/dev/null
trap '"$lhstore" cluster down --dir "$dir" >/dev/null' EXIT
taskset -cp "$5" $$ >/dev/null
while curl -s "$LHSTORE_CLUSTER/metrics" | grep -q '^lhstore_rows_compactions_running [1-9]'; do sleep 1; done
mapfile -t pids < <(awk '{print $1}' "$dir"/node-*/pid)
python3 "${0%.sh}-watch.py" "$dir" "$DROP" $((WARM_UP + 4)) $((RUN_SECONDS - 4)) "${pids[@]}" >"$dir.threads" &
"$lhstore" bench crawl --pages "$PAGES" --clients "$CLIENTS" --concurrency "$AT_ONCE" --warm-up "$WARM_UP" --seconds "$RUN_SECONDS" --json \
  --server-pids "$(IFS=, && echo "${pids[*]}")" >"$dir.json" 2>"$dir.log"
wait
echo "$1 $(jq -c '{perSecond, p99Millis, maxMillis, cpu: .serverCpuMicrosPerCommit, wrong: .verdict.wrong, failed} | map_values(round)' "$dir.json")" \
  "$(jq -c --argjson n "$(jq ".perSecond * ($RUN_SECONDS - 4)" "$dir.json")" 'map_values(. / $n | round)' "$dir.threads")" | sed 's/"\|lhstore-//g'
