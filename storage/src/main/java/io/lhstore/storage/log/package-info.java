/**
 * The write-ahead log that all groups of a node share, in segment files.
 *
 * <p>A segment is a series of frames, one for each batch. A frame starts on a 4 KiB boundary and is padded with zeros
 * to the next. Numbers are big-endian.
 *
 * <ul>
 *   <li>8 bytes: The salt, which is random for each folder. It keeps a user's value from passing for a header.
 *   <li>8 bytes: The batch's sequence number, with the top bit set.
 *   <li>4 bytes: The payload's length.
 *   <li>4 bytes: CRC-32C of the payload.
 *   <li>4 bytes: CRC-32C of the 24 bytes above.
 *   <li>4,068 bytes: The parity, less its first 28 bytes. It is the exclusive or of the payload's parts in each block
 *       of 4 KiB.
 *   <li>28 bytes: The header again, with the salt's bits inverted.
 *   <li>28 bytes: The parity's first bytes.
 *   <li>The payload: a {@code LogBatch}.
 * </ul>
 *
 * <p>A start repairs any damage within one block of each frame, and one flipped bit in each header, and writes those
 * blocks back. In an older frame the sequence's top bit is clear, and the payload follows the first header. If the
 * length's top bit is set, a parity of 512 bytes follows that.
 *
 * <p>Segments grow to between 1 and 64 MiB, and are written over again once a checkpoint has passed them. Their first
 * frames give their order, not their names. A segment ends at the first frame that is unreadable or out of sequence.
 *
 * <p>{@code LOG_END} tells a lost batch from a torn one. Nothing is acknowledged before its copy or its mark there is
 * durable. By its size, a frame gets these:
 *
 * <ul>
 *   <li>Up to 16 KiB: A copy, at 8 KiB if its sequence is even, and else at 24 KiB. Under the batch's own sync. File
 *       systems other than ext4 and XFS need a second one.
 *   <li>Up to 256 KiB: A copy, at 40 or 296 KiB, and a mark. The copy as above. The mark is written after that sync,
 *       over the older one, and goes to the disk with the next batch.
 *   <li>More: A mark, in the first two blocks of 4 KiB by turns: a frame's header with the next sequence. The highest
 *       readable one counts. After the batch's sync, with a second one
 * </ul>
 *
 * <p>A copy's header counts as a mark of the batch before. A start marks the last batch and erases the copies. So does
 * each erasure of the log. A start judges what it finds like this:
 *
 * <ul>
 *   <li>A batch is unreadable, and the checkpoint has passed it. It is skipped.
 *   <li>A batch is unreadable, but its copy is readable and no block marks it. It is appended again.
 *   <li>The last batch is unreadable, and lies beyond the mark. A torn write. It is dropped.
 *   <li>The log ends before the mark, or {@code LOG_END} is missing, short or unreadable. Damage.
 *   <li>Another is unreadable, and any segment has the header of a later one. Damage.
 *   <li>The log starts after the checkpoint, or ends before the last batch that the rows saw. Damage.
 * </ul>
 */
@NullMarked
package io.lhstore.storage.log;

import org.jspecify.annotations.NullMarked;
