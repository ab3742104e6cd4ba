# A node does not start where digits are not ASCII

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.5.0.

**How it showed.** With `-Duser.language=fa`: "this build of RocksDB refuses one of lhstore's options".

**Cause.** RocksDB's options were formatted in the default locale.

**Fix.** They use the root locale, and so do the Java client's texts. Every `lhstore` process makes that its default, since programs read the commands' output too.

**Test.** `DataFolderTest.opensWhereDigitsAreNotAscii` failed without the fix. The script that showed the bug passes. The client's texts have no test.

**Cost.** Commands print 1,000.5 in every locale.
