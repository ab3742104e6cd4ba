/** What many commands share: options, output and exit codes. */
@NullMarked
package io.lhstore.cli.shared;

import org.jspecify.annotations.NullMarked;
