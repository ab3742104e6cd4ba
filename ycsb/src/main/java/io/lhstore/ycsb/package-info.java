/** The YCSB binding. */
@NullMarked
package io.lhstore.ycsb;

import org.jspecify.annotations.NullMarked;
