# `import` took a bad line that ended in a number, and blamed the next

**Group.** Input was misread or not checked.

**Found by** a model tester, on 90e707d2.

**How it showed.** `{"row":"a","value":"1"} 12` was imported, and the error named the good line after it.

**Cause.** The parser reads the line break after a number with it, and the reader asked where the parser was.

**Fix.** It asks where the token began.

**Test.** `JsonLinesTest.aLineThatEndsInANumberIsTheBadOne` failed without the fix.

**Cost.** None.
