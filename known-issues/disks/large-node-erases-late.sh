#!/usr/bin/env bash
# A large node in small: erasure has 12 s, a 7,200th of its day, for 1 GB, a 7,200th of 7 TB. The control run has 50 MB,
# which stand for 360 GB. Right: no range waits for longer than that.
. "$(dirname "$0")/../lib/lib.sh"
HERE=$HERE/../known
. "$HERE/known-lib.sh"
SET=(--set erase-millis=12000); MEMORY=2GiB up 1 --replicas 1 --buckets 16 --retention 2s
parts=1; ! trigger || parts=20
for part in $(seq $parts); do bulk 100000 500 "part$part-"; done
age() { curl -sf "http://$(at 1)/metrics" | awk '$1 == "lhstore_erasure_age_seconds" { printf "%d", $2 }'; }

# The first minute is for what the import left to do. A node without writes would have nothing to erase.
oldest=0 began=$SECONDS
while ((SECONDS < began + 120)); do
  rows 100 c "$SECONDS"
  now=$(age); [[ -n $now ]] || finish 2 "SETUP: the node gives no metrics"
  ((SECONDS < began + 60 || now < oldest)) || oldest=$now
  sleep 1
done
# The metric drops the fraction, so a reading of 12 is already late.
((oldest < 12)) && finish 0 "RIGHT: the longest wait was $oldest s"
finish 1 "WRONG: a range waited $oldest s for its erasure, of 12 s"
