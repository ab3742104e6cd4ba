/** Files with the old rows of replicas that wait for a snapshot. */
@NullMarked
package io.lhstore.storage.kept;

import org.jspecify.annotations.NullMarked;
