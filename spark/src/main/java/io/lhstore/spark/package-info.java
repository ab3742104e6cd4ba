/** The Spark data source {@code lhstore}. It uses only the public client, whose packaged jar renames its libraries. */
@NullMarked
package io.lhstore.spark;

import org.jspecify.annotations.NullMarked;
