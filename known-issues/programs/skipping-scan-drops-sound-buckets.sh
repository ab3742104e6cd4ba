#!/usr/bin/env bash
# With a timeout of 5 s, a scan that skips what is unavailable leaves out every healthy bucket that has one young undecided lock.
# In the control the locks are 11 s old, and only their keys are left out.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
site 1; in_java Small skip; finish $? "$SAW"
