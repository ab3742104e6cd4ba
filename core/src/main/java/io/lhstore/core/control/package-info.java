/**
 * The decisions of the control group's leader: who is in the cluster, when the file splits, where replicas and leaders
 * belong, and how far old versions may be removed. It only edits the placement table; each group's leader carries out
 * its own entry. Whatever must survive a failover is in the table, and the rest is learnt again from reports.
 */
@NullMarked
package io.lhstore.core.control;

import org.jspecify.annotations.NullMarked;
