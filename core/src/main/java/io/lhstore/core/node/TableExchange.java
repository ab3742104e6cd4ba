package io.lhstore.core.node;

import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Table;
import org.jspecify.annotations.Nullable;

/** The table as it travels: in pages. */
final class TableExchange {
    private final Context context;
    private final int pagePlacements;
    private final PagesInFlight inFlight;
    private final TablePages arriving = new TablePages();

    TableExchange(Context context) {
        this.context = context;
        inFlight = new PagesInFlight(context);
        pagePlacements = TablePages.placementsIn(context.settings.getInt(Setting.BATCH_BYTES));
    }

    /** For a node that will ask again. Null while too much is on its way, and then no page is made for it alone. */
    @Nullable
    Table offer(String address, Layout source, long since, int page) {
        if (!inFlight.hasRoomFor(address) && !source.isShared(since, page)) {
            return null;
        }
        Table table = forNode(source, since, page);
        return inFlight.admit(address, table.getSerializedSize()) ? table : null;
    }

    /** Adds what a node at that version lacks, if anything, and if there is room. */
    void offerIn(Directive.Builder directive, String address, Layout source, long since, int page) {
        Table table = source.version() > since ? offer(address, source, since, page) : null;
        if (table != null) {
            directive.setTable(table);
        }
    }

    Table forNode(Layout source, long since, int page) {
        return source.pageForNode(since, page, pagePlacements);
    }

    /** @param plain gives each loop its process's address */
    Table forClient(Request.FetchTable fetch, boolean plain) {
        Table table = fetch.hasPage()
                ? context.layout.page(fetch.getSince(), fetch.getPage(), pagePlacements)
                : context.layout.frameSince(fetch.getSince());
        if (!plain || table.getMembersCount() == 0) {
            return table;
        }
        Table.Builder shown = table.toBuilder();
        for (Member.Builder member : shown.getMembersBuilderList()) {
            member.setAddress(Loops.process(member.getAddress()));
        }
        return shown.build();
    }

    int wantedPage() {
        return arriving.wanted(context.layout.version());
    }

    /** Null until the last page is here. */
    @Nullable
    Table receive(Table page) {
        return arriving.add(page);
    }
}
