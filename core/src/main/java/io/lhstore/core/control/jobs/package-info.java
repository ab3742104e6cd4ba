/** The long work that the control group directs: restores and sweeps, and the observers that they must know of. */
@NullMarked
package io.lhstore.core.control.jobs;

import org.jspecify.annotations.NullMarked;
