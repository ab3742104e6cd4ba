# An index opened as new in a large store

**Group.** Two cases were taken for one.

**Found by** a model tester. An index of 2 rows had lost both records of that number. Beside 4 million keys it opened with 16, and found 3 of its 20 terms.

**Cause.** The scan for leftover terms gave up after 2 s, or was refused, and both counted as having found none.

**Fix.** Only a whole scan lets an index be created with the default number, or overrules its copy. Such a scan has 15 s, and a failure of it is thrown. A caller who passes a number is believed, as before. Java and Python alike.

**Test.** `test_in_a_store_too_large_to_scan_an_index_is_not_taken_for_new`, in Python.

**Cost.** In a store that takes over 15 s to scan, a new index needs its number of rows once. The error says so.
