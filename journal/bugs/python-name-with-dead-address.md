# Python kept to a name's dead address

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on 0.3.0.

**How it showed.** `connect` timed out if a host name's first address was a machine that is off.

**Cause.** Each connection began with the first address, and was given up before it reached the second.

**Fix.** `Names` remembers when each address last failed a request, and sorts by that.

**Test.** `python/tests/test_hangs.py`, `test_a_name_whose_first_address_is_silent_leads_to_its_second` timed out without the fix. The script now
exits 0.

**Cost.** None.
