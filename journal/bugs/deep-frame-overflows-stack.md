# A long frame of nested messages overflowed the decoder's stack

**Group.** Input was misread or not checked.

**Found by** a model, whose [generator of message classes](../wire.md) checked a comment's claim that no type contains itself.

**How it showed.** Only in a test: a frame of 3 MB with messages 100,000 deep made the decoder throw `StackOverflowError`, not the refusal of a malformed frame.
By reading, a node then closes that connection with the reason "null", and carries on.

**Cause.** `PartCount` goes through a long frame before the parser does, with a call for each level and no limit. `Errand.Read` contains itself, through its links.

**Fix.** It stops at 100 levels, as the parser does.

**Test.** `WireDecoderTest.aLongFrameOfMessagesDeepInEachOtherIsRefused` fails without the fix.

**Cost.** None.

**Not covered.** The frame was not sent to a running node.
