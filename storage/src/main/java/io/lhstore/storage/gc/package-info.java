/** Giving back the space of what was written over, deleted or moved away. */
@NullMarked
package io.lhstore.storage.gc;

import org.jspecify.annotations.NullMarked;
