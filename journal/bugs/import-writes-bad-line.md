# `import` writes the line that it calls bad

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** A line with an unescaped quote before a `}`, or a trailing comma, was imported cut off. The error said that nothing from that line
on was.

**Cause.** The reader returned an object without looking at the rest of its line.

**Fix.** It reads one token ahead, and gives an object only if nothing follows on its last line.

**Test.** Three cases of `JsonLinesTest.aBadLineIsNamedByItsNumber`. Without the fix each gave a key.

**Cost.** Two objects on one line, which were read, are now a bad line.
