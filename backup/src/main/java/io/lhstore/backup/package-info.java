/**
 * Backup and restore. A job cuts the work into parts by hash range and hands them to a crew: the cluster's nodes, or
 * the one process that runs the command. Either way a part is copied by the same code, as a client of the cluster.
 */
@NullMarked
package io.lhstore.backup;

import org.jspecify.annotations.NullMarked;
