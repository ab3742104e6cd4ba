/**
 * Repairs small damage to the files that a node can't start without, and that no peer has.
 *
 * <p>A file of N pages of 4 KiB gets its parity within a quarter of a second. With W as the root of N, rounded up, that
 * repairs any three pages, or a run of W. It takes 1.7% of a table of 64 MiB. The parity file has these parts, with
 * big-endian numbers:
 *
 * <ul>
 *   <li>12 bytes: The file's length (8), and the CRC-32C of that.
 *   <li>4,096 times W bytes: The exclusive or of the pages whose numbers are equal modulo W.
 *   <li>4,096 times (W + 1) bytes: The same modulo W + 1.
 *   <li>4 times N bytes: Each page's CRC-32C.
 * </ul>
 */
@NullMarked
package io.lhstore.storage.parity;

import org.jspecify.annotations.NullMarked;
