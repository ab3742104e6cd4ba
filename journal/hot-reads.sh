#!/usr/bin/env bash
# 2,000 clients read one key, which is written $WRITES times a second. Each node has one core, and the readers have the rest.
# hot-reads.sh CHECKOUT NODES READS_IN_A_SNAPSHOT...
set -eu
L=$1/bin/lhstore jar=$1/build/current/lhstore.jar nodes=$2 port=${PORT:-7400} relays=${RELAYS:-0} D=$(mktemp -d)
read -r -a cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
trap 'kill -9 $(jobs -p); wait 2>/dev/null; rm -rf "$D"' EXIT
ulimit -n "$(ulimit -Hn)"
all=$((nodes + relays))
LHSTORE_CLUSTER=$(seq -s, -f 127.0.0.1:%.0f "$port" $((port + all - 1)))
export LHSTORE_CLUSTER
for ((k = 0; k < all; k++)); do
  role=any && ((k < nodes)) || role=relay
  taskset -c "${cores[k]}" "$L" node --data "$D/n$k" --listen 127.0.0.1:$((port + k)) --join "$LHSTORE_CLUSTER" --machine "n$k" --role $role --memory 2GiB >"$D/n$k.log" 2>&1 &
done
sleep 4
"$L" init >/dev/null
cores=("${cores[@]:all}") && parts=$(((${#cores[@]} + 3) / 4))
for each in "${@:3}"; do
  pids=()
  for ((k = 0; k < parts; k++)); do
    own="${cores[*]:4*k:4}"
    taskset -c "${own// /,}" "$JAVA_HOME/bin/java" -Xms2g -Xmx2g -XX:+UseParallelGC --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
      -cp "$jar" "$(dirname "$0")/HotReads.java" "$LHSTORE_CLUSTER" $((2000 / parts)) "$each" "${WARM:-20}" $((k ? 0 : ${WRITES:-20})) >"$D/out$k" &
    pids+=($!)
  done
  wait "${pids[@]}"
  echo "$each in a snapshot: $(awk '{ r += $1; w += $(NF - 3); f += $(NF - 1) } END { print r " in all, " w " wrong, " f " failed" }' "$D"/out*); the writer's part: $(cat "$D/out0")"
done
echo "set aside: $(cat "$D"/n*.log | grep -c 'set aside as slow')"
