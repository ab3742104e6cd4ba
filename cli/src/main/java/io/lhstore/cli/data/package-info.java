/** The commands that read and write keys. */
@NullMarked
package io.lhstore.cli.data;

import org.jspecify.annotations.NullMarked;
