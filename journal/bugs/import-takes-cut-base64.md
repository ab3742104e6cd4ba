# `import` took base64 that was cut short

**Group.** Input was misread or not checked.

**Found by** reading, and shown by a model tester: `12345678` without its last two characters was stored as `1234567`.

**Cause.** The manual allows base64 without padding, and the JDK's decoder ignores the bits that are left over.

**Fix.** Unpadded text must be what an encoder gives for its bytes. Otherwise the line is bad, and the message says that it is cut short.

**What no check can find.** A cut at a multiple of four characters, or one whose left-over bits happen to be 0, is the valid text of a shorter value. A file that is itself cut short is always caught, since its last line is no JSON.

**Test.** A new case among the bad lines of the JSON reader's test.

**Cost.** Unpadded values are encoded once more.
