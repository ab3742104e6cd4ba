# A large node erased late (open above 2 TB)

**Group.** A deadline was missing or wrong.

**Found by** a model, by extrapolation, and then with a script that shrinks the data and the deadline alike.

**Cause.** A step read a constant number of bytes in a call, and hurried only in the deadline's last eighth. A call that outlasted its period of 200 ms was followed by idle time until the next.

**Fix.** [The pace](../erasure.md#the-pace) follows the bytes and the time that are left, and a long call is followed at once.

**Test.** `ErasurePaceTest`. With the old constants, which are its plant, a range waited 24.5 hours. Nothing tests the end of the idle time by itself.

**Still open.** One thread reads, and one compacts. `large-node-erases-late.sh` stands for 7 TB, and is expected to fail.
