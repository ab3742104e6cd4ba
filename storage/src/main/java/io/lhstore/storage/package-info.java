/** A node's data folder: the shared log in segment files, and the rows in RocksDB. */
@NullMarked
package io.lhstore.storage;

import org.jspecify.annotations.NullMarked;
