/** The commands that create, inspect and maintain a cluster. */
@NullMarked
package io.lhstore.cli.admin;

import org.jspecify.annotations.NullMarked;
