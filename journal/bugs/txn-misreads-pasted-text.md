# `txn` wrote other keys for text that was pasted from a document

**Group.** Input was misread or not checked.

**Found by** a model, with variants of a script as people save them. Of 43 variants of an import file and 23 of a script, only this one hid a misreading or its cause.

**How it showed.** A statement with no-break spaces was refused with the list of statements, and it looked like one of them. With only one, as in `put bob note hello`, it has a word fewer and is still valid: the empty column gets `note hello`.
Curly quotes do the reverse: `put bob “a b”` has a column `“a`.

**Cause.** Only ASCII spaces and quotes divide words, and the column is optional.

**Fix.** A word without quotes is refused if it has a no-break space, or begins with a curly quote. To read them as plain ones would be a guess, since either can be data.

**Test.** `EscapesTest.whatOnlyLooksLikeASpaceOrAQuoteMustBeQuoted` failed without the fix.

**Cost.** A script that has them as data must quote those words.

**Not covered.** Other wide spaces stay data, as an older test demands.
