# `import` turns bytes that are not UTF-8 into other keys

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** The row `C1 AA`, a character in GBK, overwrote the row `j`, with exit 0.

**Cause.** Jackson's byte parser decodes overlong sequences.

**Fix.** The JDK's decoder reads the file. It replaces a bad sequence by a NUL, which JSON allows nowhere, so the parser stops at that very line. A
decoder that throws lost: it drops the good lines in its buffer.

**Test.** A case of `JsonLinesTest.aBadLineIsNamedByItsNumber`, and `aFileInUtf16IsRefusedByName`. Without the fix the first gave the row `j`.

**Cost.** A file in UTF-16, which Jackson detected and the manual never named, is now refused with its cause.
