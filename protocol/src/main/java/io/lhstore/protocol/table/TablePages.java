package io.lhstore.protocol.table;

import io.lhstore.protocol.wire.Table;
import org.jspecify.annotations.Nullable;

/**
 * Puts together a table that comes in pages. Any node may send any page, so the result has the first page's version,
 * and some placements that are newer. The next delta makes it whole.
 */
public final class TablePages {
    /** About the least that a packed placement takes. */
    private static final int PLACEMENT_BYTES = 8;

    /** The page of the first listing, above those of all placements. */
    public static final int LISTINGS = 1 << 30;

    /** After so many older pages in a row, the nodes that had the first page's table are taken to be gone. */
    private static final int OLDER_PAGES = 16;

    private Table.@Nullable Builder begun;
    private int olderPages;

    /** How many placements a page of about that size has. */
    public static int placementsIn(int bytes) {
        return Math.max(1, bytes / PLACEMENT_BYTES);
    }

    /** The page to ask for, for a copy at that version. */
    public int wanted(long since) {
        if (begun != null && begun.getSince() != since) {
            begun = null;
        }
        return begun == null ? 0 : begun.getNextPage();
    }

    /** Returns the table once this page completes it. A page that does not come next is ignored. */
    public @Nullable Table add(Table page) {
        if (page.getPage() == 0 && page.getNextPage() == 0) {
            return page;
        }
        if (begun != null && Generations.isReplaced(begun.getVersion(), page.getVersion())) {
            // The control group was rebuilt, so the rest of that table will never come.
            begun = null;
        }
        if (page.getPage() == 0 && (begun == null || !isOfSameTable(begun, page))) {
            begun = page.toBuilder();
            olderPages = 0;
        } else if (begun != null
                && isOfSameTable(begun, page)
                && page.getPage() == begun.getNextPage()
                && page.getVersion() >= begun.getVersion()) {
            begun.addAllPlacements(page.getPlacementsList())
                    .addAllPackedPlacements(page.getPackedPlacementsList())
                    .addAllListings(page.getListingsList())
                    .setNextPage(page.getNextPage());
            olderPages = 0;
        } else if (begun != null && page.getVersion() < begun.getVersion() && ++olderPages >= OLDER_PAGES) {
            begun = null;
        }
        if (begun == null || begun.getNextPage() != 0) {
            return null;
        }
        Table whole = begun.build();
        begun = null;
        return whole;
    }

    private static boolean isOfSameTable(Table.Builder begun, Table page) {
        return begun.getSince() == page.getSince()
                && Generations.of(begun.getVersion()) == Generations.of(page.getVersion())
                && begun.getParameters().getCluster() == page.getParameters().getCluster();
    }
}
