#!/usr/bin/env bash
# A transaction that was open for 40 s meets an outage of 5 s in its commit. `outcome` says "too old" 40 s after that commit began,
# though the retention time is 60 s. The control's transaction is open for 1 s.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
site 1 2 3; python_client
in_python unknown_user long $((${TRIGGER:-0} ? 40 : 1)) "${PID[n1]}" "${PID[n2]}"; finish $? "$SAW"
