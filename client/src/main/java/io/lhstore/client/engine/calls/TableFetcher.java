package io.lhstore.client.engine.calls;

import io.lhstore.client.engine.waiting.Timers;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Table;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the placement table fresh in the background, one fetch at a time. Nothing waits for it. Most changes concern
 * buckets that this client is not using, so it hurries only after a request has gone astray.
 */
final class TableFetcher {
    private static final int HURRIED_GAP_MILLIS = 50;
    private static final int GAP_MILLIS = 1000;
    private static final int DEADLINE_MILLIS = 10_000;

    private final Timers timers;
    private final Router router;
    private final Consumer<Call> starter;
    private final TablePages pages = new TablePages();
    /** Each gets one turn out of order for a page, so that one which never sends it can't keep the others from it. */
    private final Set<Peer> informants = new HashSet<>();

    private @Nullable Call fetching;
    private boolean misrouted;
    private long fetchedAt = Long.MIN_VALUE;

    TableFetcher(Timers timers, Router router, Consumer<Call> starter) {
        this.timers = timers;
        this.router = router;
        this.starter = starter;
    }

    void misrouted() {
        misrouted = true;
    }

    /** The node that tells of a newer table may be the only live one that the old table has. */
    void heardOf(Peer informant, long version) {
        if (version <= router.tableVersion()) {
            return;
        }
        if (fetching != null) {
            if (informants.add(informant) && fetching.peer != informant) {
                fetching.informant = informant;
            }
        } else if (misrouted || fetchedAt <= timers.now() - GAP_MILLIS) {
            fetchSoon(informant);
        }
    }

    void fetchSoon() {
        fetchSoon(null);
    }

    private void fetchSoon(@Nullable Peer informant) {
        if (fetching != null || fetchedAt > timers.now() - HURRIED_GAP_MILLIS) {
            return;
        }
        misrouted = false;
        fetchPage(informant);
    }

    private void fetchPage(@Nullable Peer informant) {
        Request.Builder request = Request.newBuilder()
                .setFetchTable(Request.FetchTable.newBuilder()
                        .setSince(router.tableVersion())
                        .setPage(pages.wanted(router.tableVersion())));
        Call call = new Call(
                request,
                timers.now() + DEADLINE_MILLIS,
                response -> {
                    int asked = pages.wanted(router.tableVersion());
                    Table table = pages.add(response.getTable());
                    if (table != null) {
                        router.learn(table);
                    }
                    if (table == null && pages.wanted(router.tableVersion()) != asked) {
                        fetchPage(null);
                    } else {
                        ended();
                    }
                },
                failure -> ended());
        call.informant = informant;
        informants.clear();
        fetching = call;
        starter.accept(call);
    }

    private void ended() {
        fetching = null;
        fetchedAt = timers.now();
    }
}
