/** Creating, inspecting and maintaining a cluster. */
@NullMarked
package io.lhstore.client.admin;

import org.jspecify.annotations.NullMarked;
