#!/usr/bin/env bash
# The measurements of ordered-rows.md, from a checkout's root: journal/ordered-rows.sh sizes|indexes|crawl [TABLE...]
set -eu
root=$PWD
source bin/common.sh
require_java
folder=$(mktemp -d "${TMPDIR:-/tmp}/ordered.XXXXXX")
port=${PORT:-7400}
cluster=127.0.0.1:$port
trap 'bin/lhstore cluster down --dir "$folder" >/dev/null 2>&1; rm -rf "$folder"' EXIT
read -ra on_servers <<<"${ON_SERVERS:-}"
read -ra on_client <<<"${ON_CLIENT:-}"

up() {
  "${on_servers[@]}" bin/lhstore cluster up --dir "$folder" --port "$port" --nodes 3 --memory "${MEMORY:-4GiB}" >/dev/null 2>&1
  bin/lhstore table create ordered --ordered --cluster "$cluster"
  bin/lhstore table create plain --cluster "$cluster"
}

step() {
  "${on_client[@]}" "$JAVA_HOME/bin/java" --sun-misc-unsafe-memory-access=allow -Dorg.slf4j.simpleLogger.defaultLogLevel=warn \
    -cp 'build/current/*' journal/OrderedRows.java "$cluster" "$@" 2>&1 | grep -v "WARNING\|^$"
}

server_ticks() {
  for pid in "$folder"/*/pid; do cat "/proc/$(<"$pid")/stat"; done | awk '{ ticks += $14 + $15 } END { print ticks }'
}

with_cpu() {
  local before
  before=$(server_ticks)
  echo "$1 $2: $(step "$@"), servers $((10 * ($(server_ticks) - before))) ms of CPU"
}

case $1 in
  sizes)
    up
    loaded=0
    for sites in ${SITES:-5000 50000}; do
      echo "$((sites * 200)) keys: $(step load ordered "$loaded" "$sites")"
      step list ordered 100 "$sites"
      step delete ordered $((loaded == 0 ? 0 : 50)) $((loaded == 0 ? 12 : 62))
      loaded=$sites
    done
    bin/lhstore table create small --ordered --cluster "$cluster"
    step load small 0 1 >/dev/null
    echo "a table of 200 keys:" && step whole small 0 0
    step insert ordered 100000 "$((100000 + loaded / 5))" >/dev/null &
    echo "beside inserts: $(step list ordered 100 "$loaded")"
    wait
    step whole ordered 0 0
    ;;
  indexes)
    up
    step insert-indexed plain 0 1500 >/dev/null
    step insert ordered 0 1500 >/dev/null
    for round in 1 2 3; do
      with_cpu insert plain $((round * 10000)) $((round * 10000 + 2000))
      with_cpu insert ordered $((round * 10000)) $((round * 10000 + 2000))
      with_cpu insert-indexed plain $((round * 10000 + 5000)) $((round * 10000 + 7000))
    done
    with_cpu list ordered 0 1500
    with_cpu list-indexed plain 0 1500
    ;;
  crawl)
    for table in "${@:2}"; do
      up
      echo "$table:"
      LHSTORE_JAVA_OPTS="-XX:+UseZGC -Xmx8g" "${on_client[@]}" bin/lhstore bench crawl --cluster "$cluster" --table "$table" \
        --pages 100000 --clients 2000 --concurrency 384 --warm-up 17 --seconds 15 \
        --server-pids "$(paste -d, "$folder"/*/pid)" 2>/dev/null | grep -i 'commit\|cpu'
      bin/lhstore cluster down --dir "$folder" >/dev/null 2>&1
      rm -rf "${folder:?}"/*
    done
    ;;
esac
