#!/usr/bin/env bash
# A node is paused during a Python commit, which ends as unknown. The operator gives its handle to `lhstore outcome`.
# Right: the command says whether it committed. The control run asks only the Python client.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/programs-lib.sh"
python_client; site 1
in_python worker handle "${PID[n1]}" "$L"; finish $? "$SAW"
