#!/usr/bin/env bash
# A claim that waits 16 s for a stalled writer's lock returns a lease of 15 s that has ended, so the next claim gets the same item
# at once. In the control it waits 1 s.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
site 1; in_java Small lease; finish $? "$SAW"
