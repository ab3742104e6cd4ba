/** Runs lhstore, PostgreSQL and etcd behind one load generator, and compares them. */
@NullMarked
package io.lhstore.lab.peers;

import org.jspecify.annotations.NullMarked;
