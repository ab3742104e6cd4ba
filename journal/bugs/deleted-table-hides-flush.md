# A deleted table hid a flush, so a nearly full disk kept its spare file

**Group.** Two cases were taken for one.

`TightDiskTest.theSpareRoomGoesBeforeTheNodesOwnFlushesFillTheDisk` timed out once on a busy machine, waiting for the spare file to go.

The node gives that file up when its tables have grown and less than one flush is free. It told growth from RocksDB's total of all table files. If an old table leaves that total between the
same two reviews, the total falls, and the flush goes unseen until the next one. The test makes no next one.

A flush that the node asks for now counts as growth, whatever the total says.

The cause was found by reading. The failure was not reproduced, and no test forces that order, which RocksDB's own deleting thread decides.
