/**
 * A node's data folder, and the rows put together from their parts. From the bottom up, the packages are {@code os};
 * {@code log}, {@code spill} and {@code values}; {@code record}; {@code rocks}; {@code salvage}; {@code memory}; {@code rows}; and
 * {@code gc}.
 *
 * <p>Shared state has one owner at a time. {@code Owner} and {@code assert} check the first three.
 *
 * <ul>
 *   <li>Whoever holds the {@code RowWriter}'s lock owns the stamps, the active stage, the additions of names and values, and
 *       every change to the clears and the newest versions. The node's writer and the cleaner take turns there.
 *   <li>The draining thread writes versions to RocksDB, and tells the lookups of them. The cleaner does so only within
 *       {@code bypassStages}, where no drain runs. Any thread may write names, and flush, so RocksDB's sequence number says
 *       nothing about versions.
 *   <li>The cleaner, which is whoever holds the {@code RocksRows}' lock, salvages, erases, punches and frees values, and raises
 *       the floor. A mend runs beside it, and reuses no record of a file that is sealed or being erased.
 *   <li>The lookups' tables, the holes, the manifest's copy, the sample of sizes and the log each have a lock of their own.
 *   <li>Readers run on any thread. They change only the caches, by tickets or claims, and add holes and suspects.
 * </ul>
 *
 * <p>A data folder has these files. Numbers are big-endian. Their sizes in bytes are in brackets.
 *
 * <ul>
 *   <li>{@code lhstore.lock}: Nothing. A running node holds a lock on it.
 *   <li>{@code memory}: The {@code --memory} and the heap of the last start, in MiB. With a smaller heap, or without
 *       this file, a node first checks that its data fits.
 *   <li>{@code current/FORMAT}: {@code lhstore data format 8}, the log's salt twice, and a CRC-32C of both lines. A
 *       start writes it anew if one byte is wrong, or if it is blank or cut short.
 *   <li>{@code current/log/N.segment}: The shared write-ahead log.
 *   <li>{@code current/LOG_END}: How far the log has been acknowledged, and copies of its last batches.
 *   <li>{@code current/parities/N.sst.parity}: A table's parity.
 *   <li>{@code current/state_parities/}: The same for the tables of {@code state} and for checkpoint files.
 *   <li>{@code current/GENERATION}: The id of the cluster's generation, in hexadecimal.
 *   <li>{@code current/rows/}: RocksDB: every key, small values, and the checkpoint.
 *   <li>{@code current/rows/COPY-N}: A copy of RocksDB's {@code MANIFEST-N}, in parts that each follow their length (4)
 *       and CRC-32C (4). It is synced after each flush and compaction.
 *   <li>{@code current/checkpoints/N.checkpoint}: A checkpoint of 4 MiB or more. It is synced before the rows name it,
 *       and deleted once they have flushed a later one. One that doesn't fit is skipped, and the log is kept meanwhile.
 *   <li>{@code current/values/N.values}: Values that take 1 KiB or more with their key.
 *   <li>{@code current/values/blanks}: For a moment, the list of values that are being erased.
 *   <li>{@code current/lost_keys}: For a moment, the keys that a damaged table has lost: a CRC-32C (4), and a list as
 *       in {@code holes}.
 *   <li>{@code current/lost_names}: Nothing. Damage has reached the index of names, which is being rebuilt.
 *   <li>{@code current/holes_saved.STAMP}: Nothing. Rows that have not reached this stamp lack what {@code lost_keys}
 *       had, or the names that were found again, which is damage.
 *   <li>{@code current/blank_search.due}: Nothing. The next start reads all tables once, for blocks that 0.5.0 or 0.6.0
 *       has blanked, and leaves {@code blank_search.done}. Format 5 asks for that, as does format 6 with
 *       {@code holes_saved} or {@code lost_keys}, and a block that RocksDB refuses.
 *   <li>{@code current/zeroed.N}: Nothing. Table N has a bad block of over 64 KiB that was written over with zeros, so
 *       point reads use seeks until the table has been rewritten.
 *   <li>{@code current/kept/N-FIRST-LAST-APPLIED.rows}: A replica's old rows, or on a tight disk the other replicas' if
 *       those are smaller, until this node has the replica again. Each {@code RowChunk} follows its first and last
 *       position (8 each), its length (4), its CRC-32C (4) and that of those four (4). An empty one ends the file.
 *   <li>{@code current/spare}: Noise that holds the room to rewrite the largest table: up to 171 MiB for one of 64. It
 *       is deleted when a compaction or a flush needs it, and comes back with the room.
 *   <li>{@code loop-1/}, {@code loop-2/}, ...: For each loop but the first, a folder like this one. The highest says
 *       how many the node has.
 *   <li>{@code spill/N.entries}: Log entries that lagging replicas need, the rows that a slow snapshot has yet to send,
 *       and the parts of a large mend. Never synced, and deleted at each start.
 *   <li>{@code ballast}: Up to 48 MiB that the node gives up, a part at a time, to start on a full disk.
 *   <li>{@code damaged/}, {@code damaged.2/}, ...: Each is a {@code current/} that was beyond repair. It goes by itself
 *       once the cluster has all that it held, and can be read until then.
 * </ul>
 *
 * <p>{@code current/} is built as {@code creating/} and then renamed, so a part that is missing from it counts as
 * damage.
 *
 * <p>A page of a file is <em>lost</em> if the device fails to read it nine times in a second, while it reads another
 * without fail. That may pass, so a lost page is written over only with what a parity gives, or once its values have
 * been mended. Until then those values are holes, which end if the page can be read again. If a lost page of any other
 * file is needed and can't be rebuilt, the node stops.
 */
@NullMarked
package io.lhstore.storage;

import org.jspecify.annotations.NullMarked;
