/** The commands that save a cluster and bring it back. */
@NullMarked
package io.lhstore.cli.backup;

import org.jspecify.annotations.NullMarked;
