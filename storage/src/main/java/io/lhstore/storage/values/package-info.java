/**
 * Large values, in files of their own, so that no compaction copies them.
 *
 * <p>A record has these parts. Numbers are big-endian.
 *
 * <ul>
 *   <li>4 bytes: CRC-32C of the rest, mixed with the file's number and the record's offset.
 *   <li>4 bytes: The key's length.
 *   <li>4 bytes: The value's length.
 *   <li>The key and the value.
 * </ul>
 *
 * <p>Each file holds keys of one range of positions, and is synced before any row that points into it is flushed. The
 * cleaner takes the range with the most garbage. It moves the live values and deletes the files if that frees as much
 * as it moves, or if most values are under 8 KiB. Otherwise it erases the dead ones in place, and joins neighbours into
 * one record. About 2,000 files are open at most.
 *
 * <p>An erased record has no key, and zeros for a value. On ext4, XFS and tmpfs its whole pages are punched out, so the
 * files are sparse. Before records are written over, {@code blanks} is synced with their list: a CRC-32C of the rest
 * (4), the file's number (4), and for each record its offset (4) and length (4).
 */
@NullMarked
package io.lhstore.storage.values;

import org.jspecify.annotations.NullMarked;
