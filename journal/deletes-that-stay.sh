#!/usr/bin/env bash
# The runs of deletes-that-stay.md: deletes-that-stay.sh stop|refill FOLDER PORT LHSTORE LHSTORE LHSTORE
# Each node runs its own program, and the first is also the command.
set -u
folder=$2 port=$3 programs=("${@:4}") pids=()
export LHSTORE_CLUSTER=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
mkdir "$folder" || exit
trap 'kill -9 "${pids[@]}"; wait 2>/dev/null; rm -rf "$folder"' EXIT
lh() { "${programs[0]}" "$@"; }
boot() {
  "${programs[$1]}" node --data "$folder/$1" --listen "127.0.0.1:$((port + $1))" --join "$LHSTORE_CLUSTER" --machine "m$1" \
    --memory 1GiB &>>"$folder/$1.log" &
  pids[$1]=$!
}
fill() {
  awk -v n="$1" -v v="$2" 'BEGIN { for (i = 0; i < n; i++) printf "{\"row\":\"site%d\",\"column\":\"\",\"value\":\"%s\"}\n", i, v }' |
    lh import - &>/dev/null
}
begin() {
  lh delete --row-prefix site &>"$folder/delete" &
  deleting=$!
  until id=$(lh sweeps | awk '$2 == "running" && $4 > 0 { print $1 }') && [[ -n $id ]]; do :; done
}
for node in 0 1 2; do boot $node; done
sleep 5
if [[ $1 == stop ]]; then
  lh init >/dev/null
  for _ in 1 2 3; do lh delete --row-prefix none 2>&1 | tail -1; done
  fill 600000 old
  begin
  kill -9 "${pids[2]}"
  unset 'pids[2]'
  began=$EPOCHREALTIME
  lh sweeps --stop "$id" | tail -1
  awk "BEGIN { print \"the stop took\", $EPOCHREALTIME - $began }"
  echo "gone: $((600000 - $(lh scan 2>/dev/null | wc -l)))"
else
  lh init --replicas 1 --retention 1h >/dev/null
  fill 2000000 old
  begin
  lh put site-late '' new
  lh backup "$folder/backup" 2>&1 | tail -1
  lh sweeps | tail -1
  kill -9 "${pids[2]}"
  rm -rf "$folder/2"
  boot 2
  sleep 5
  lh recover --lost 3 --accept-loss --backup "$folder/backup" 2>&1 | tail -1
  wait "$deleting"
  tail -1 "$folder/delete"
  lh scan 2>/dev/null | cut -f3 | sort | uniq -c
  lh verify 2>&1 | tail -1
fi
