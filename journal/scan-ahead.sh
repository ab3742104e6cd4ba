#!/usr/bin/env bash
# The timings of scan-ahead.md: scan-ahead.sh CHECKOUT NEW_FOLDER PORT
set -eu
lhstore=$1/bin/lhstore dir=$2
export LHSTORE_CLUSTER=127.0.0.1:$3 TIMEFORMAT=%1R/%1U
"$lhstore" cluster up --dir "$dir" --nodes 3 --port "$3" --memory 4GiB >/dev/null
trap '"$lhstore" cluster down --dir "$dir" >/dev/null; rm -r "$dir"' EXIT
python3 -c '
import random
for i in range(4_000_000):
    print("""{"row":"site-%d.example/page/%d","column":"c%d","value":"%064x"}""" % (i // 40, i // 4, i % 4, random.getrandbits(256)))
' >"$dir/keys.jsonl"
for command in "import $dir/keys.jsonl" "export -" "export -" "export -" scan scan scan; do
  # shellcheck disable=SC2086 # Its words are separate arguments.
  echo -n "${command%% *} $({ time "$lhstore" $command &>/dev/null; } 2>&1 || echo failed), "
done
echo "seconds and the client's CPU, $1"
