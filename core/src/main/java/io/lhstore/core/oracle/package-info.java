/** The timestamp oracle, and the relay in front of it. */
@NullMarked
package io.lhstore.core.oracle;

import org.jspecify.annotations.NullMarked;
