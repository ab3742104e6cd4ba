#!/usr/bin/env bash
# When a node stops rationing a name, the requests in that ration's line are never answered. Python's then wait out their whole
# timeout and fail, on a healthy and nearly idle node. Here batch programs read beside a light load that comes and goes.
# In the control, that load never pauses.
source "$(dirname "$0")/../lib/lib.sh"; source "$HERE/../programs/programs-lib.sh"
site 1; python_client
in_python rationed_user batch; finish $? "$SAW"
