#!/usr/bin/env bash
# awaitIdle(2 s) while two of three nodes are down. Right: it throws after about 2 s (OB6). CONTROL_RUN=1 leaves the nodes up.
PORT=${PORT:-7400}; . known-issues/lib/lib.sh; . "$FAULTS/client-lib.sh"
cluster 3; program IdleTimeout "$D"; says 90 IdleTimeout ready
[ -n "${CONTROL_RUN:-}" ] || stop n2 n3
touch "$D/go"; results 90 IdleTimeout
((millis < 5000)) || finish 1 "WRONG: awaitIdle(2 s) took $millis ms"
finish 0 right
