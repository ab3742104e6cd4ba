#!/usr/bin/env bash
# A node has set its data aside as damaged, and can't be refilled since the others are down. Erasure has 2 s.
# Right: a value that was deleted before is in no file of the running node.
. "$(dirname "$0")/../lib/lib.sh"

start n1 "$(at 1)" "$(at 1 2 3)" --set erase-millis=2000
within 60 grep -q "listening on" "$D/n1.log" || finish 2 "SETUP: the node did not start: $(tail -1 "$D/n1.log")"
mkdir -p "$D/n1/damaged/log"
echo "a deleted value" >"$D/n1/damaged/log/1.segment"
is_gone() { ! grep -rqs "a deleted value" "$D/n1"; }
within 10 is_gone && finish 0 "RIGHT: the value is in no file"
kill -0 "${PID[n1]}" || finish 2 "SETUP: the node has ended: $(tail -1 "$D/n1.log")"
finish 1 "WRONG: the value is still in damaged/ after 10 s"
