/** A node's tunable numbers and its counters. No promise depends on any setting but TRUST_DISK. */
@NullMarked
package io.lhstore.core.settings;

import org.jspecify.annotations.NullMarked;
