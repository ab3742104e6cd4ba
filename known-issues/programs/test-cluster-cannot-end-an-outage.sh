#!/usr/bin/env bash
# A test kills two nodes of a TestCluster, as it must to see UnavailableError or an unknown outcome, and restarts them with the only call for that.
# Right: both restarts return, and the cluster serves. The control run kills one node. The cluster picks its own free ports.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/programs-lib.sh"
python_client
export LHSTORE_HOME=$root
in_python outage_test; finish $? "$SAW"
