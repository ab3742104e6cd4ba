package io.lhstore.backup.pack;

import io.lhstore.protocol.Range;
import java.util.List;

/**
 * A temporary file of keys in order, each once. It has blocks, and then an index with each block's first position and
 * offset. A block has records, a zero, and the CRC-32C of those. A record has the lengths of its key and value, and then
 * both. An empty value is a deletion.
 *
 * @param folder within the pack's own
 * @param bytes of the blocks
 * @param samples positions that divide those bytes about evenly
 */
record RunFile(String folder, String name, Range range, long bytes, int blocks, int indexCrc, List<Long> samples) {
    static final int RECORD_HEADER_BYTES = 2 * Integer.BYTES;
    static final int INDEX_ENTRY_BYTES = 2 * Long.BYTES;
}
