#!/usr/bin/env bash
# A serializable transaction lists an `Index` of the default size and takes 2 s, beside up to 200 small writes a second. In Java, then in Python.
# No fault, and default settings. Right: it commits within its 30 s, since fast transactions can't starve a slow one.
# In the control run the index has one row.
. "$(dirname "$0")/../lib/lib.sh"
. "$HERE/programs-lib.sh"
python_client; site 1 2 3
in_java SlowListing; wrong=$? first=$SAW
in_python worker slow-listing || wrong=1
finish $wrong "$first; $SAW"
