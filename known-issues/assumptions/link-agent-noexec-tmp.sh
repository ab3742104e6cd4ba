#!/usr/bin/env bash
# A link agent is started as packaging/lhstore-link.service does it, with NOTIFY_SOCKET set, on a machine whose temporary folder is
# mounted noexec. With CONTROL_RUN=1 it is not. Right: the agent says READY=1, and runs. It needs python3.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/own-lib.sh"

flags=noexec; [ -z "${CONTROL_RUN:-}" ] || flags="exec"
mkdir "$D/disk" && mount -t tmpfs -o "size=100m,$flags" none "$D/disk" || finish 2 "SETUP: could not mount"
python3 -c '
import socket, sys
manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
manager.bind(sys.argv[1])
manager.settimeout(120)
print(manager.recv(100).decode())' "$D/notify" >"$D/heard" & PID[manager]=$!
within 10 test -S "$D/notify" || finish 2 "SETUP: no socket"
NOTIFY_SOCKET=$D/notify LHSTORE_JAVA_OPTS=-Djava.io.tmpdir=$D/disk $L link --listen "$(at 1)" >"$D/link.log" 2>&1 & PID[link]=$!

within 40 grep -q READY=1 "$D/heard" && sleep 2 && ! gone link && finish 0 "RIGHT: the agent has said READY=1"
state="runs"; ! gone link || { wait "${PID[link]}"; state="has exited with $?"; }
finish 1 "WRONG: no READY=1 in 40 s. The agent $state: $(grep -m1 -E '^lhstore:|WARN|ERROR' <(grep -v MacAddress "$D/link.log") | cut -c1-250)"
