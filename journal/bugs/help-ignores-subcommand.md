# `help hold create` showed the page of `hold`

**Group.** Input was misread or not checked.

**Found by** a model that used 0.6.0 as a demanding user would.

**Cause.** Picocli's help command takes one word, and ignores any more.

**Fix.** A help command of our own follows all the words, and refuses one that names no command.

**Test.** `UsageTest.helpShowsTheLastCommandOfSeveralWords`.
