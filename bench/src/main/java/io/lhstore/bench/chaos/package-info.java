/** {@code lhstore chaos}: real processes under checked load and random faults. */
@NullMarked
package io.lhstore.bench.chaos;

import org.jspecify.annotations.NullMarked;
