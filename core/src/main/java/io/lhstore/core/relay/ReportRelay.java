package io.lhstore.core.relay;

import io.lhstore.core.runtime.Basics;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.ReportReceipt;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Gathers reports into bundles, and keeps each receipt until the node that brought its report asks again. */
public final class ReportRelay {
    private static final int BUNDLES_PER_REPORT = 4;

    private final Basics context;
    private final Consumer<List<Report>> upwards;
    /** By reporter. */
    private final Int2IntMap broughtBy = new Int2IntOpenHashMap();
    /** By who brought them, and then by reporter. */
    private final Map<Integer, Map<Integer, ReportReceipt>> receipts = new HashMap<>();

    private List<Report> bundle = new ArrayList<>();
    private long bytes;
    private long nextAt;

    public ReportRelay(Basics context, Consumer<List<Report>> upwards) {
        this.context = context;
        this.upwards = upwards;
    }

    public void add(int from, Report report) {
        broughtBy.put(report.getMember().getId(), from);
        bundle.add(report);
        bytes += report.getSerializedSize();
        if (bytes >= context.settings.get(Setting.BATCH_BYTES)) {
            send();
        }
    }

    public void sendIfDue() {
        if (!bundle.isEmpty() && context.now() >= nextAt) {
            send();
        }
    }

    private void send() {
        List<Report> reports = bundle;
        bundle = new ArrayList<>();
        bytes = 0;
        nextAt = context.now() + context.settings.get(Setting.REPORT_MILLIS) / BUNDLES_PER_REPORT;
        upwards.accept(reports);
    }

    public void keep(ReportReceipt receipt) {
        receipts.computeIfAbsent(broughtBy.get(receipt.getNode()), _ -> new TreeMap<>())
                .put(receipt.getNode(), receipt);
    }

    public Collection<ReportReceipt> takeReceipts(int node) {
        Map<Integer, ReportReceipt> kept = receipts.remove(node);
        return kept == null ? List.of() : kept.values();
    }

    /** The relays below this one that have receipts to fetch. One with few nodes would ask too seldom. */
    public List<Integer> relaysAmong(List<ReportReceipt> kept) {
        return kept.stream()
                .filter(receipt -> broughtBy.get(receipt.getNode()) != receipt.getNode())
                .map(receipt -> broughtBy.get(receipt.getNode()))
                .filter(node -> node != 0)
                .distinct()
                .toList();
    }
}
