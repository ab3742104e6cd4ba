package io.lhstore.core.node;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Basics;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.wire.Directive;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Report;
import java.util.List;

/** Whether large packets reach this node. If none does, it can keep no replica, however well its own reports arrive. */
final class Hearing {

    /** More than fits in a jumbo frame. */
    private static final ByteString PADDING = ByteString.copyFrom(new byte[9100]);

    /** Both in reports, so that a pause of this process counts for nothing. */
    private static final int REST = 25;

    private static final int ASK_EVERY = 5;

    private final Basics context;
    private final long patience;
    private long reportsSinceHeard;
    private int witnesses;

    Hearing(Basics context) {
        this.context = context;
        patience =
                Math.max(REST, context.settings.get(Setting.DOWN_MILLIS) / context.settings.get(Setting.REPORT_MILLIS));
    }

    void addTo(Report.Builder report) {
        long overdue = ++reportsSinceHeard - REST;
        boolean deaf = overdue > patience;
        report.setDeaf(deaf).setWantsPadding(deaf || (overdue >= 0 && overdue % ASK_EVERY == 0));
    }

    /** Who pads for the control group's leader, whose own answers cross no network. That is itself only if it is alone. */
    int nextWitness() {
        List<Integer> others = context.layout.members().stream()
                .filter(member -> member.getState() == Member.State.UP && member.getId() != context.self())
                .map(Member::getId)
                .toList();
        return others.isEmpty() ? context.self() : others.get(Math.floorMod(witnesses++, others.size()));
    }

    /** Only the first question goes to a relay, since it may be the relay's large packets that are lost. */
    boolean asksFirstTime() {
        return reportsSinceHeard == REST;
    }

    static void answer(boolean wantsPadding, Directive.Builder directive) {
        if (wantsPadding) {
            directive.setPadding(PADDING);
        }
    }

    void hear(Directive directive) {
        if (!directive.getPadding().isEmpty()) {
            reportsSinceHeard = 0;
        }
    }
}
