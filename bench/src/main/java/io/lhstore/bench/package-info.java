/** The {@code bench} command: its options, reports and result files. */
@NullMarked
package io.lhstore.bench;

import org.jspecify.annotations.NullMarked;
