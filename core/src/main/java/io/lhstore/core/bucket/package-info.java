/** A bucket's replicated state: its level, its locks and its fence. Every replica applies the same commands. */
@NullMarked
package io.lhstore.core.bucket;

import org.jspecify.annotations.NullMarked;
