/** RocksDB itself: its options, its errors, its native library and the pace of its compactions. */
@NullMarked
package io.lhstore.storage.rocks;

import org.jspecify.annotations.NullMarked;
