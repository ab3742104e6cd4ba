#!/usr/bin/env bash
# The runs of workers-side.md, on 32 cores. Usage: workers-side.sh CHECKOUT FOLDER
# The clients and the agent are those of CHECKOUT, and the nodes those of this one.
set -u
here=$(readlink -f "${0%/*}") D=$2
root=$here/..
source "$root/bin/common.sh"
require_java
mkdir -p "$D"
NODES_FROM=$root SERVERS=0-9 AGENT=10-13 WORKERS=14-19 WARM=30 TIME=45 LEAD=8 PAGES=30000 \
  "$here/link.sh" "$1" "$D/link" 'link 2000 8000/s' &
link=$!
taskset -c 20-21 "$JAVA_HOME/bin/java" -Xms3g -Xmx3g -XX:+UseZGC -XX:+AlwaysPreTouch -cp "$root/build/current/*" \
  "$here/StandInNodes.java" 24200 3 2000 >"$D/nodes.log" 2>&1 &
nodes=$!
trap 'kill $nodes' EXIT
sleep 6
for options in '' -Djdk.virtualThreadScheduler.parallelism=2; do
  : >"$D/generator.log"
  LHSTORE_JAVA_OPTS=$options taskset -c 22-31 "$1/bin/lhstore" bench crawl --cluster 127.0.0.1:24200 --pages 100000 \
    --clients 2000 --coordinated true --rate 20000 --warm-up 12 --seconds 24 >"$D/generator.log" 2>&1 &
  generator=$!
  until grep -q '^ *2 s' "$D/generator.log" || [[ ! -e /proc/$generator ]]; do sleep 0.1; done
  before=$(awk '{ print $14 + $15 }' /proc/$generator/stat)
  sleep 20
  after=$(awk '{ print $14 + $15 }' /proc/$generator/stat)
  wait $generator
  echo "generator $options: $(((after - before) / 40)) us; $(tail -2 "$D/generator.log" | cut -c1-150 | tr '\n' ' ')"
done
wait $link
