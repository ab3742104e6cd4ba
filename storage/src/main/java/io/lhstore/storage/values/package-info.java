/** Large values, in files of their own, so that no compaction copies them. */
@NullMarked
package io.lhstore.storage.values;

import org.jspecify.annotations.NullMarked;
