/** The workloads: their data, their transactions, and the checks on every answer. */
@NullMarked
package io.lhstore.bench.workload;

import org.jspecify.annotations.NullMarked;
