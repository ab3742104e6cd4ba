# A queue or an index opened with a guess at its number of rows

**Group.** A record was missing or forgotten.

**Found by** a model tester, and [long a known issue](add-across-purge-hides-items.md). With the number gone, an index of 64 rows that had only named groups opened with 16, and listed a quarter of its terms. A queue of 4 rows was opened with 16, and its running workers were refused.

**Cause.** The opener sampled only the default group, and took 16 whenever the sample fitted that.

**Fix.** If there is any item, the opener must give the number, and the items must fit it. An index keeps a copy of the number in another row, and its groups are sought by a scan of at most 2 s. [The design](../recipe-keys.md#the-number-of-rows) has the options.

**Tests.** `LostRowCountTest`, `test_recipe_upkeep.py`, and `test_an_index_whose_number_is_gone_hides_no_named_group`, which was expected to fail until now.
