/** The forms that keys, versions and notes have on their way to RocksDB and in it. */
@NullMarked
package io.lhstore.storage.record;

import org.jspecify.annotations.NullMarked;
