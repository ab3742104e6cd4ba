#!/usr/bin/env bash
# A Store has a bounded pool with CallerRunsPolicy, the usual way to get back-pressure, and runs an observer. A burst fills the pool.
# Control: the same pool with its default policy, which refuses a task when it is full.
# Right: the Store's calls end by their deadline, and each change gets its run (OB1).
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/reports-lib.sh"
cluster 1 --replicas 1
verdict program BoundedPool "$LHSTORE_CLUSTER"
