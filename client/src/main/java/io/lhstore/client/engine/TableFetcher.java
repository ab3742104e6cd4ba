package io.lhstore.client.engine;

import io.lhstore.protocol.TablePages;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Table;
import java.util.function.Consumer;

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
    private boolean fetching;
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

    void heardOf(long version) {
        if (version > router.tableVersion() && (misrouted || fetchedAt <= timers.now() - GAP_MILLIS)) {
            fetchSoon();
        }
    }

    void fetchSoon() {
        if (fetching || fetchedAt > timers.now() - HURRIED_GAP_MILLIS) {
            return;
        }
        fetching = true;
        misrouted = false;
        fetchPage();
    }

    private void fetchPage() {
        Request.Builder request = Request.newBuilder()
                .setFetchTable(Request.FetchTable.newBuilder()
                        .setSince(router.tableVersion())
                        .setPage(pages.wanted(router.tableVersion())));
        starter.accept(new Call(
                request,
                timers.now() + DEADLINE_MILLIS,
                response -> {
                    int asked = pages.wanted(router.tableVersion());
                    Table table = pages.add(response.getTable());
                    if (table != null) {
                        router.learn(table);
                    }
                    if (table == null && pages.wanted(router.tableVersion()) != asked) {
                        fetchPage();
                    } else {
                        ended();
                    }
                },
                failure -> ended()));
    }

    private void ended() {
        fetching = false;
        fetchedAt = timers.now();
    }
}
