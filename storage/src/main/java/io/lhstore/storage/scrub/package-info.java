/** Reads files that nobody has asked for, so that damage is found while the other replicas are sound. */
@NullMarked
package io.lhstore.storage.scrub;

import org.jspecify.annotations.NullMarked;
