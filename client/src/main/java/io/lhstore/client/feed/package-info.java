/** Feeds: positions in the history of changes that the cluster keeps for their readers. */
@NullMarked
package io.lhstore.client.feed;

import org.jspecify.annotations.NullMarked;
