/** How administration asks particular nodes and the control group, and what they said. Not for applications. */
@NullMarked
package io.lhstore.client.admin.survey;

import org.jspecify.annotations.NullMarked;
