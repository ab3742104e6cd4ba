#!/usr/bin/env bash
# The measurements of sweeps.md. Run it from the root of a built checkout: sweeps.sh FOLDER SERVER_CPUS CLIENT_CPUS PORT
set -u
folder=$1 client_cpus=$3
export LHSTORE_CLUSTER=127.0.0.1:$4
lh() { taskset -c "$client_cpus" bin/lhstore "$@"; }
trap 'lh cluster down --dir "$folder" >/dev/null; rm -rf "$folder"' EXIT
taskset -c "$2" bin/lhstore cluster up --dir "$folder" --nodes 3 --port "$4" --memory 4GiB >/dev/null

timed() {
  local began=$EPOCHREALTIME said
  said=$("$@" 2>&1 | tail -1)
  printf '%.1fs %s\n' "$(awk "BEGIN { print $EPOCHREALTIME - $began }")" "$said"
}
fill() {
  awk -v p="$1" -v n="$2" 'BEGIN { for (i = 0; i < n; i++)
    printf "{\"row\":\"%s.org/page/%d\",\"column\":\"%s\",\"value\":\"%0200d\"}\n", p, i, p, i }' | lh import - &>/dev/null
}
expire() {
  lh expire set rule --column-prefix "$1" --after 1s
  until lh sweeps | grep -q ' waiting '; do :; done
  echo expired
}
crawl() {
  echo "$1 $(lh bench crawl --pages 200000 --rate 10000 --seconds 10 --warm-up "$2" 2>&1 | grep -oE 'a second; p50.* ms')"
}
observers() {
  echo "void main() { try (var s = io.lhstore.client.Store.connect(\"$LHSTORE_CLUSTER\")) { s.observers().$1; } }" >"$folder/O.java"
  "$JAVA_HOME/bin/java" -cp build/current/lhstore.jar "$folder/O.java" 2>/dev/null
}

lh bench crawl --pages 200000 --load-only &>/dev/null
for size in small:1000 big:1000000; do
  name=${size%:*}
  fill "$name" "${size#*:}"
  before=$(lh hold create before --for 1h)
  timed lh delete --row-prefix "$name" --dry-run
  timed lh delete --row-prefix "$name"
  timed lh rewind --to "$before" --row-prefix "$name"
  lh hold release before
  observers "define(\"all\", \"$name\")"
  timed lh observers backfill all
  observers 'drop("all")'
  timed expire "$name"
  lh expire drop rule
done

fill big 1000000
crawl alone 10
lh expire set rule --column-prefix none --after 1s
crawl scanning 3
lh expire drop rule
crawl alone 3
lh delete --row-prefix big &>/dev/null &
crawl deleting 3
lh sweeps | tail -1
wait
