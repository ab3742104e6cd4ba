/** Who is in the cluster and how each node is doing, as the control group's leader hears it. */
@NullMarked
package io.lhstore.core.control.members;

import org.jspecify.annotations.NullMarked;
