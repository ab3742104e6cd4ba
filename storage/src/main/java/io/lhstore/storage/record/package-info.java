/**
 * The forms that keys, versions and notes have on their way to RocksDB and in it.
 *
 * <p>RocksDB's own log is off, and its three column families are flushed atomically. Tables have RocksDB's format
 * version 7, XXH3 checksums and LZ4 compression. Compaction is leveled. Under heavy writes, level 0 waits for its
 * versions to age, and a small store leaves it uncompressed. The <em>floor</em>, {@code full_history_ts_low}, follows
 * the safe point, and compactions drop all but a key's last version below it. It stays at a promoted standby's snapshot
 * while a replica here has yet to settle, and the log then records that as {@code pinned}.
 *
 * <p>Numbers are big-endian unless stated. Their sizes in bytes are in brackets.
 *
 * <p>The keys of the family {@code default}:
 *
 * <ul>
 *   <li>The encoded key, with the stamp as its timestamp (8, little-endian). Value: Stamp (8), commit (8), start (8), a
 *       byte, the footprint, and the rest. That byte has the kind in its two lowest bits, and above them 1 more than
 *       the footprint's length, or 0 if there is none. The rest, by kind: 0, a deletion, nothing; 1, the value; 2, its
 *       file (4), offset (4) and length (4)
 * </ul>
 *
 * <p>The keys of the family {@code notes}:
 *
 * <ul>
 *   <li>The encoded key, a time (8), and 1 for a rollback marker, 2 for a commit marker or 0 for a deletion that is
 *       still to be removed. A commit marker with the tag {@code O} in its key is a page of outcomes. Value: Stamp
 *       (8), and for a commit marker the commit (8) and, from format 7, the footprint after its length (1)
 *   <li>Nine bytes of ff, a 0, an ordered table's id (8) and a row. Value: Nothing: the index of names
 *   <li>The same with a 1 and a row's encoded key, or a 2, a stamp and two positions (8 each). Value: Nothing: that
 *       row, or those of that range, may have lost their last key
 *   <li>The same with a 3. Value: The Unix time (8) since which files may have a name that was removed
 * </ul>
 *
 * <p>The keys of the family {@code state}:
 *
 * <ul>
 *   <li>{@code checkpoint}. Value: A {@code Checkpoint}, or nothing if it is in a file
 *   <li>{@code checkpoint_file}. Value: Nothing, or that file's number (8), length (4) and CRC32C (4)
 *   <li>A zero byte. Value: The index of changes: the commit from which it is whole (8), and for each epoch its number
 *       (8), its count of entries (8), and its first and newest time (8 each)
 *   <li>A zero byte, an epoch (8), the first 12 bits of a position (8), and the epoch's entries before these (8).
 *       Value: For each row that one drain wrote there, the next 26 bits of its position above a time: its last commit
 *       without the low 24 bits (8)
 *   <li>{@code progress}. Value: The highest log sequence (8), the last stamp (8), and the newest start of a rollback
 *       marker (8)
 *   <li>{@code holes}. Value: For each hole: its first key and the key that it ends before, each after its length (4),
 *       and its timestamp (8)
 *   <li>{@code holes_since}. Value: For each of those, the commit before which nothing is missing (8)
 *   <li>{@code mended}. Value: In the same form, the keys that were mended above the floor, and the last stamp of that
 *   <li>{@code clears}. Value: For each range that was cleared above the floor: first position (8), last position (8),
 *       stamp (8)
 *   <li>{@code values}. Value: The last file number (4), and for each file: number (4), length (4), the stamp at which
 *       it was retired or 0 (8)
 *   <li>{@code value_ranges}. Value: For each of those files, in the same order: first position (8), last position (8)
 *   <li>{@code erased}. Value: For each 256th of the positions, the Unix milliseconds (8) and the floor (8) at which
 *       its last erasure began. The floor is -1 if that had to skip a lost page.
 *   <li>{@code burial}. Value: While erasure writes a key's many versions again: the stamp above which it does (8), and
 *       the key
 *   <li>{@code deleted}. Value: The bytes of deleted keys and small values that the tables may still hold (8)
 *   <li>{@code sample}. Value: The sample of keys that bucket sizes come from: capacity (4), the unit's logarithm (4),
 *       the bytes of removed large values whose space is still to be given back (8), and for each key an id (8) and a
 *       size (4)
 * </ul>
 *
 * <p>A row of the shelf has this key: its subject's position (8), the reserved row with its length (10), {@code S}, the
 * observer's name with its length (1), the rest of the subject's key with its length (2), the timestamp from which it
 * is pending (8), its newest change or 0 if it is only history (8), and a serial number (8). Its value is empty.
 */
@NullMarked
package io.lhstore.storage.record;

import org.jspecify.annotations.NullMarked;
