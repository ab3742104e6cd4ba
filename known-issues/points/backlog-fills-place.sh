#!/usr/bin/env bash
# The place needs "two full copies, plus four times the changes of the --keep time, plus half a copy". A cluster has
# 20,000 keys whose observer has no worker just now. Nothing at all is written while 40 points are taken.
# Right: the place has at most two and a half times the size of a full backup. The control run has no observer.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/points-lib.sh"
python_client
alone 0
control || setup "$PY" -c 'import lhstore, sys; lhstore.connect(sys.argv[1]).observers.define("links", "content")' "$(at 0)"
head -c $((20000 * 150)) /dev/urandom | base64 -w 200 |
  awk '{ print "{\"row\":\"https://example.org/pages/" NR "\",\"column\":\"content\",\"valueBase64\":\"" $0 "\"}" }' >"$D/pages.jsonl"
setup on 0 import "$D/pages.jsonl"
setup on 0 backup "$D/full" --chain-for 0
setup on 0 backup "file://$D/live" --continuous --every 1s
enough() { (($(points "$D/live" | wc -l) >= 40)); }
setup within 240 enough
setup on 0 backup --stop
bytes() { find "$1" -type f -printf '%s\n' | awk '{ sum += $1 } END { print sum }'; }
full=$(bytes "$D/full") place=$(bytes "$D/live")
saw="$(points "$D/live" | wc -l) points with no change take $place bytes, and a full backup $full"
((2 * place <= 5 * full)) || finish 1 "$saw"
finish 0 "$saw"
