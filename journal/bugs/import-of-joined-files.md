# `import` refused joined files and other tools' base64

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.4.0.

**How it showed.** Two files with byte-order marks were joined by `cat`, and the import stopped at the second with "Unexpected character". So did `txn`, with its list of statements.
Base64 that was URL-safe or unpadded was "not valid JSON", and so was a line break inside a group of four.

**Cause.** Only the input's first character was looked at. Jackson's decoder knows one alphabet, and demands padding.

**Fix.** Any line may begin with marks. No JSON string spans lines, so a mark in a value stays. One inside a line, from a file without a last line break, is an error that names it.
The JDK decodes base64, after line breaks are taken out and `-_` become `+/`.

**Test.** `JsonLinesTest.joinedFilesMayEachHaveAByteOrderMarkAndAValueKeepsItsOwn`, `everyUsualBase64GivesTheSameBytes`, and a second mark in `ClientCommandsTest`'s script. Each failed without the fix.

**Cost.** One more pass over the characters. Spaces in base64, and padding in its middle, were read and are now a bad line. A space may be a `+` that was lost in a URL, and without padding nothing else would show that.

**Since 0.7.0** padding is demanded again. Unpadded base64 that was cut short read as a shorter value, and no check of its bits could show that. Now only a cut after a whole group of four passes, and that is the valid base64 of the shorter value.
Those whose tools leave the padding out get an error that says so. `JsonLinesTest.aBadLineIsNamedByItsNumber` has the case.
