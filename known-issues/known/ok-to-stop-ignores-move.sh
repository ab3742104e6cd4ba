#!/usr/bin/env bash
# `node ok-to-stop` exits 0 only if every quorum survives. A bucket is moving from one node to another. The operator asks about
# its target and one of its other nodes, and stops both a few seconds later. In the control run the move has ended before the question.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/known-lib.sh"
CONTROL=3; SET=(--set snapshot-bytes-per-second=512KiB --set early-split-bytes=1GiB); up 7 --buckets 1
bulk 100 64000; must $L put page kept
holders() { known buckets | cut -d' ' -f3-; }
read -r A B C < <(holders); target=$(besides 1 2 3 "$A" "$B" "$C" | xargs)
must $L node drain "$C"
moved() { [[ " $(holders) " != *" $C "* ]]; }
trigger && sleep 2 || within 60 moved
$L node ok-to-stop "$A" "$target" >"$D/ok.out" 2>&1 || finish 0 "RIGHT: refused: $(last "$D/ok.out")"
asked=$SECONDS; within 60 moved || finish 2 "the move did not end"
waited=$((SECONDS - asked)); kill "${PID[n$A]}" "${PID[n$target]}"; use 1 2 3; sleep 9
$L get page --timeout 20s >"$D/get.out" 2>&1 && finish 0 "RIGHT: the bucket serves"
finish 1 "WRONG: ok-to-stop $A $target exits 0 during the move; stopped $waited s later, they leave the bucket down: $(last "$D/get.out")"
