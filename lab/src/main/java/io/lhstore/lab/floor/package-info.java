/**
 * The least that some machines need for a crawl's commits: a bare program with their legs, bytes and syncs. It is no store,
 * since it has no rows, conflicts, elections or checks.
 */
@NullMarked
package io.lhstore.lab.floor;

import org.jspecify.annotations.NullMarked;
