/** Writing, reading, scanning and exporting versions, across memory, RocksDB and the value files. */
@NullMarked
package io.lhstore.storage.rows;

import org.jspecify.annotations.NullMarked;
