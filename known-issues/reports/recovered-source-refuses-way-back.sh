#!/usr/bin/env bash
# A source was recovered once, before it got its standby. It dies with a commit that the standby lacks, and the standby is promoted.
# Step 1 of "The way back" then runs `changes --from` at the old source, with what `promote` printed.
# Right: that lists the commit. The control run has a source that was never recovered.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/sites-lib.sh"
INIT=(--buckets 4)
SOURCE=$(at 1) STANDBY=$(at 4)
if [[ $TRIGGER ]]; then
  site 1 2 3; must $L put page old --cluster "$SOURCE"; lose 2 3
  must $L recover --accept-loss --lost 2,3 --cluster "$SOURCE" --timeout 60s
else site 1; must $L put page old --cluster "$SOURCE"; fi
site 4
must $L standby start --of "$SOURCE" --cluster "$STANDBY"
within 60 has "$STANDBY" page old || finish 2 "the standby does not follow"

signal STOP 4; must $L put late yes --cluster "$SOURCE"; lose 1; signal CONT 4
must $L standby promote --cluster "$STANDBY"
snapshot=$(grep -oP 'snapshot \K\d+(@\w+)?' "$D/must.out")
has "$STANDBY" late yes 2>/dev/null && finish 2 "the standby had the last commit"
sleep 12; boot 1
# A recovered node that is still alone waits for this after a restart.
serves() { $L node trust --all --cluster "$SOURCE" --timeout 5s; has "$SOURCE" late yes; }
within 90 serves || finish 2 "the old source does not serve"

$L changes --from "$snapshot" --cluster "$SOURCE" >"$D/changes" 2>"$D/changes.err"
grep -q '"late"' "$D/changes" && finish 0 "the old source lists the commit that the standby never got"
finish 1 "the old source can't list the lost commit: $(tail -1 "$D/changes.err")"
