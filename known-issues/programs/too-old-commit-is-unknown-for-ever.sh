#!/usr/bin/env bash
# A worker is paused in mid-transaction until its snapshot is too old. On a healthy cluster its one commit then ends as unknown,
# and `outcome` can never say more: in Python, and in Java through a coordinator. The control commits directly, in Java.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
INIT="--retention 10s" site 1 2 3; python_client
[[ $TRIGGER ]] || { in_java UnknownUser paused 30 false; finish $? "$SAW"; }
in_java UnknownUser paused 30 true; java=$?; echo "Java: $SAW"
in_python unknown_user paused 30; finish $(($? | java)) "Python: $SAW"
