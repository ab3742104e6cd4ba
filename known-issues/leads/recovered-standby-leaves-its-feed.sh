#!/usr/bin/env bash
# A standby of three nodes loses two, is recovered, and so stops. The operator runs `standby abandon`, as the manual says.
# The source is up all the time. Right: the standby's feed at the source goes, so that it keeps no deleted names for 7 days and raises no alert.
# The control run abandons a standby that follows.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/../reports/sites-lib.sh"
EAST=$(at 1) WEST=$(at 11 12 13)
site 1; site 11 12 13
must $L put page v --cluster "$EAST"
must $L standby start --of "$EAST" --cluster "$WEST"
within 90 has "$WEST" page v || finish 2 "the standby does not follow"
export LHSTORE_CLUSTER=$(at 11)
if [[ $TRIGGER ]]; then
  ids=$($L status | awk -v a="$(at 12)" -v b="$(at 13)" '$2 == a || $2 == b { print $1 }' | paste -sd,)
  lose 12 13; sleep 5
  must $L recover --lost "$ids" --accept-loss --timeout 90s
  within 60 is_standby "$LHSTORE_CLUSTER" stopped || finish 2 "NOT REACHED: $($L standby status)"
fi
must $L standby abandon
no_feed() { $L feed list --cluster "$EAST" >"$D/feeds" && ! grep -q ^standby- "$D/feeds"; }
within 30 no_feed && finish 0 "the feed is gone"
finish 1 "30 s after the abandon, the source still has the feed: $(grep ^standby- "$D/feeds" | xargs)"
