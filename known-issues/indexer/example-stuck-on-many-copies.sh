#!/usr/bin/env bash
# The example indexer has indexed 50,100 identical pages (a "not found" page), and one more copy arrives whose URL sorts first.
# One run of "cluster" then writes two keys for each copy, which is over the limit of a transaction, so it fails for ever.
# Right: the observers come to rest. Control: the new copy's URL sorts last.
. "$(dirname "$0")/../lib/lib.sh"
source "$HERE/example-lib.sh"
cluster 3
"${INDEXER[@]}" work >"$D/work.log" 2>&1 & PID[work]=$!
defined() { $L observers | grep -q '^sums'; }
idle() { $L observers >"$D/observers" && awk 'NR > 1 && NR <= 5 && $(NF - 5) != 0 { exit 1 }' "$D/observers"; }
stuck() { grep -q LimitExceeded "$D/observers"; }
settled() { idle || stuck; }
within 30 defined || finish 2 "the worker did not start"
seq -f '{"row":"https://example.org/%g.html","column":"content","value":"not found"}' 50100 | $L import - 2>&1 | tail -1
within 130 settled || { cat "$D/observers"; finish 2 "the worker was too slow"; }
$L put "https://example.org/$([ -n "${CONTROL_RUN:-}" ] && echo z || echo 0).html" content "not found"
sleep 3
within 60 settled || finish 2 "the worker was too slow"
if stuck; then sleep 15; idle; fi
cut -c1-260 "$D/observers"
stuck && finish 1 "WRONG: the run of cluster fails for ever with LimitExceededException"
finish 0 "RIGHT: the observers came to rest"
