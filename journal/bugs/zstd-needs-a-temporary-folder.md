# zstd stopped programs that had no usable temporary folder, or an older zstd-jni

**Group.** A library or the system did something unexpected.

**Found by** a model tester, before the release. With a read-only or `noexec` temporary folder, a Java program that 0.6.0 served could neither write nor read a large value.
With zstd-jni 1.4.9 or 1.5.2 earlier on its class path, it got a `NoSuchMethodError`, though the manual says that our libraries don't clash.

**Cause.** zstd-jni is the client's only native library with no Java version to fall back on, and its classes can't be renamed.

| option | verdict |
|---|---|
| `-DZstdTempFolder` | A hardened container may have no such folder, and it does nothing for the clash. |
| Write LZ4 there | The program still has to read what others wrote. |
| Only aircompressor, which is plain Java | For 212 KB of text it took 1,214 µs to pack and 247 to unpack, against 682 and 183, and left 3% more. One run, in thread CPU time. It also needs `sun.misc.Unsafe`, which is on its way out. |
| **aircompressor where the native code fails a trial** | Chosen. It adds 250 KB to the jar. |

**Test.** `ValueCodecTest.aProgramWithNoUsableTemporaryFolderReadsAndWritesTheSameFrames` failed without the fix. Both mounts, on Java 17 and 25, and both old versions were tried by hand with `lhstore-client-all.jar`.
