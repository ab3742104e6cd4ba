#!/usr/bin/env bash
# The runs of import.md and rows-again.md, on 32 cores: import.sh OLD_CHECKOUT NEW_CHECKOUT STEP...
# A step is alone, beside, parts or index.
# shellcheck disable=SC2317,SC2329 # Steps are called by name.
old=$1 new=$2 keys=/tmp/keys.jsonl
TIMEFORMAT='wall %R, importer %U+%S s'
up() { # NAME CHECKOUT PORT CORES
  dir=/tmp/lh-$1 lhstore=$2/bin/lhstore
  export LHSTORE_CLUSTER=127.0.0.1:$3
  taskset -c "$4" "$lhstore" cluster up --dir "$dir" --port "$3" --nodes "${NODES:-3}" --memory 4GiB >/dev/null 2>&1
}
down() { "$lhstore" cluster down --dir "$dir" >/dev/null 2>&1 && rm -rf "$dir"; }
ticks() { for pid in "$dir"/*/pid; do cat "/proc/$(<"$pid")/stat"; done | awk '{s += $14 + $15} END {print s}'; }
import() { # CORES PARTS
  local before part=()
  before=$(ticks)
  time (
    for i in $(seq "$2"); do
      (($2 == 1)) || part=(--part "$i/$2")
      taskset -c "$1" timeout "${LIMIT:-80}" "$lhstore" import "$keys" "${part[@]}" 2>&1 | tail -n 1 &
    done
    wait
  )
  echo "servers $((($(ticks) - before) / 100)) s"
}
alone() { up "${@:1:4}" && import "$5" 1 && down; }
beside() {
  up "${@:1:4}"
  taskset -c "$5" "$lhstore" bench crawl --pages 20000 --rate 3000 --warm-up 14 --seconds 14 >"$dir.log" 2>&1 &
  timeout 40 sh -c "until grep -q ' 3 s ' $dir.log; do sleep 0.2; done"
  LIMIT=11 import "$5" 1
  wait $!
  awk '$2 == "s" {printf "%d ", $6}' "$dir.log"
  down
}
index() {
  up "${@:1:4}"
  LHSTORE_JAVA_OPTS="-Xms3g -Xmx3g" taskset -c "$5" timeout 80 "$lhstore" bench index --concurrency 128 --warm-up 25 --seconds 25 \
    --server-pids "$(paste -d, "$dir"/*/pid)" 2>&1 | tail -n 2
  down
}
say() { echo "$2: $("$@" 2>&1 | tr '\n' ' ')"; }
[[ -f $keys ]] || python3 -c '
import random
for i in range(5000000): print("{\"row\":\"user%09d\",\"column\":\"c\",\"value\":\"%0100x\"}" % (i * 7919 % 5000000, random.getrandbits(400)))' >$keys
read -ra cores <<<"${CORES:-0-5 6-9 10-15 16-19}"
for step in "${@:3}"; do
  if [[ $step == parts ]]; then
    NODES=9 up parts "$new" 7400 0-19
    for parts in 1 1 2 4; do say import 20-31 $parts; done
    down
  else
    say "$step" old "$old" 7400 "${cores[@]:0:2}" &
    say "$step" new "$new" 7500 "${cores[@]:2:2}" &
    wait
  fi
done
