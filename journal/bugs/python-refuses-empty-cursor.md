# Python refused the text of Java's empty cursor

**Group.** Input was misread or not checked.

**Found by** a model tester, by reading 821164de.

**How it showed.** `changes("0@0000000000000000")` raised `TooOldError`, so a Python program could not begin where a Java program had saved `Cursor.EMPTY`.

**Cause.** Python compared the generations even for timestamp 0, which belongs to no cluster.

**Fix.** It skips that check for 0, as Java does.

**Test.** `test_the_empty_cursor_of_java_fits_any_cluster` failed without the fix.

**Cost.** None.
