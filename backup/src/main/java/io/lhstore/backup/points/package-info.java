/** Restore points in an archive: their catalog, and how they are read, merged and dropped. Nothing here needs a cluster. */
@NullMarked
package io.lhstore.backup.points;

import org.jspecify.annotations.NullMarked;
