#!/usr/bin/env bash
# 1,000 keys are overwritten and 500 deleted on an only replica. Two seconds later the node is killed, and LOG_END is lost, so it
# sets its data aside. Its log has those commits. Right: `node rescue` prints them. In the control run they have reached the tables.
source "$(dirname "$0")/../lib/lib.sh"
source "$HERE/rescue-lib.sh"
cluster 1 --replicas 1
write_old
{ rows 1 1000 '"value":"new"'; rows 1001 1500 '"deleted":true'; } >"$D/rows"; must $L import "$D/rows"
[[ -z ${CONTROL_RUN:-} ]] || flush
sleep 2; stop n1; rm "$D/n1/current/LOG_END"
rescue
((NEW == 1000 && OLD == 0)) && finish 0 "rescue printed every commit, and exited with $CODE"
finish 1 "rescue exited with $CODE, with $NEW of 1,000 committed values, and $OLD that were overwritten or deleted"
