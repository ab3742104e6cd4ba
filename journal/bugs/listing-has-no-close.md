# Python listings lost `close` and `aclose`

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on the fix, before any release had it.

**How it showed.** `contextlib.aclosing(snapshot.scan())` raised `AttributeError`, where 0.3.0 gave a generator.

**Cause.** The fix for listings that end short replaced the generators by a class without those methods.

**Fix.** Both are back, and drop the rest of the listing.

**Test.** `test_a_listing_can_be_closed_as_a_generator_can`, written with the fix. The tester's script failed without it.

**Cost.** None.
