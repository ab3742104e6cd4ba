# A Python listing ends short after an error

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** After one page's `UnavailableError`, the same iterator reported a normal end, at 152 of 5,000 keys. A cancelled `anext` did the
same.

**Cause.** Listings were generators, which end at any exception.

**Fix.** `Listing` keeps the resume point and the entries that have not been taken, and moves on only with a whole page. The page is stored on the
store's thread, so an interrupt of the caller loses none.

**Test.** `python/tests/test_listings.py`, where every other page fails or is cancelled. Without the fix each listing ended empty.

**Cost.** None. The first form of the fix lost a generator's `close`: see [listing-has-no-close](listing-has-no-close.md).
