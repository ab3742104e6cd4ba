#!/usr/bin/env bash
# Times the filling of a node. Three nodes keep their data in $D between calls, so that several checkouts can be compared.
# copy-pace.sh CHECKOUT STEP...   The cores are shared out evenly among the three, the new node and a generator.
#   links=N, pages=N   load so many of the crawl's links, or of its pages with their links
#   load=RATE          start a crawl of $PAGES pages, and give it $WARM seconds
#   join               empty the page cache, add a node, and wait until it is full. Such a call works on a copy of $D.
set -eu
L=$1/bin/lhstore port=${PORT:-7400} load=
read -r -a cores < <(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')
export LHSTORE_CLUSTER=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
[[ ${*: -1} != join ]] || { cp -a "$D" "$D.copy" && D=$D.copy && sync -f "$D"; }
trap 'kill $(jobs -p); wait; [[ $D != *.copy ]] || rm -rf "$D"' EXIT
ulimit -n "$(ulimit -Hn)"

on() {
  local each=$((${#cores[@]} / 5)) own="${cores[*]}"
  ((each == 0)) || own="${cores[*]:$1*each:each}"
  taskset -c "${own// /,}" "$L" "${@:2}" &
}
node() { on "$1" node --data "$D/n$1" --listen "127.0.0.1:$2" --join "$LHSTORE_CLUSTER" --machine "n$1" --memory 4GiB >>"$D/n$1.log" 2>&1; }
sent() { for at in ${LHSTORE_CLUSTER//,/ }; do curl -s "$at/metrics"; done | awk '/^[a-z_]*snapshot_bytes_total/ { n += $NF } END { printf "%d", n / 1e6 }'; }
cpu() { for pid; do cat "/proc/$pid/stat"; done | awk '{ n += $14 + $15 } END { print n * 10 }'; }

pids=()
mkdir -p "$D"
for k in 0 1 2; do node $k $((port + k)) && pids+=($!); done
sleep 4
[[ -e $D/founded ]] || "$L" init >"$D/founded"
until "$L" node ready 1 2 3 &>/dev/null; do sleep 1; done
for step in "${@:2}"; do
  case $step in
    links=*)
      python3 -c '
import base64, os, sys
for i in range(int(sys.argv[1])):
    print("{\"row\":\"crawl-9000000/page/%d\",\"column\":\"from:crawl-9000000/page/%d\",\"valueBase64\":\"%s\"}" % (i // 3, i, base64.b64encode(os.urandom(64)).decode()))
' "${step#*=}" | "$L" import - 2>&1 | tail -1
      ;;
    pages=*) "$L" bench crawl --pages "${step#*=}" --load-only 2>&1 | tail -1 ;;
    load=*)
      on 4 bench crawl --pages "$PAGES" --clients "${CLIENTS:-2000}" --rate "${step#*=}" --warm-up 0 --seconds $((WARM + ${AFTER:-40})) >"$D/load" 2>&1
      load=$!
      sleep "$WARM"
      ;;
    join)
      [[ $load ]] || sleep "${SETTLE:-5}"
      find "$D" \( -name '*.sst' -o -name '*.values' \) -exec dd if={} iflag=nocache count=0 status=none \; 2>/dev/null || true
      first=$(sent)
      node 3 $((port + 3)) && new=$!
      echo "${pids[*]} $new" >"$D/pids"
      while (($(sent) == first)); do sleep 0.1; done
      began=$(date +%s%3N) ended=$began last=$first own_cpu=$(cpu "$new") their_cpu=$(cpu "${pids[@]}") steps=
      [[ -z $load ]] || echo "began after: $(tail -1 "$D/load")"
      while sleep 0.5 && now=$(date +%s%3N) && ((now < ended + 3000 && now < began + 1000 * ${LONGEST:-600})); do
        bytes=$(sent) && steps+=" $((bytes - last))"
        ((bytes == last)) || ended=$now last=$bytes used="$(($(cpu "$new") - own_cpu)) ms of CPU there, $(($(cpu "${pids[@]}") - their_cpu)) on the others"
      done
      echo "$((last - first)) MB in $((ended - began)) ms: $((1000 * (last - first) / (ended - began))) MB/s; $used;$steps"
      [[ -z $load ]] || { wait $load || true; cat "$D/load"; }
      ;;
  esac
done
