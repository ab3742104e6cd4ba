/** Sorts keys into a backup with no cluster, on any number of machines that share only the backup's place. */
@NullMarked
package io.lhstore.backup.pack;

import org.jspecify.annotations.NullMarked;
