/** Temporary files for the log entries that lagging replicas need. */
@NullMarked
package io.lhstore.storage.spill;

import org.jspecify.annotations.NullMarked;
