/**
 * Finds a key's newest version in RocksDB's tables without RocksDB, from indexes that are small enough to stay in memory.
 * It only reads, and leaves every doubtful case to RocksDB. See journal/own-lookups.md.
 */
@NullMarked
package io.lhstore.storage.lookup;

import org.jspecify.annotations.NullMarked;
