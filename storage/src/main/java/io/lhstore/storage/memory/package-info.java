/** Tables in memory that spare RocksDB its slowest work: recent writes, newest versions, absent keys and sizes. */
@NullMarked
package io.lhstore.storage.memory;

import org.jspecify.annotations.NullMarked;
