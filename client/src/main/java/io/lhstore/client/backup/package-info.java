/** Starts, watches and stops the continuous backup, which is a job of the cluster. */
@NullMarked
package io.lhstore.client.backup;

import org.jspecify.annotations.NullMarked;
