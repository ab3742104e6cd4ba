/** The {@code lhstore} command: arguments, output and exit codes. The work is done by the other modules. */
@NullMarked
package io.lhstore.cli;

import org.jspecify.annotations.NullMarked;
