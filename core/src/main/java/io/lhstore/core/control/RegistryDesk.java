package io.lhstore.core.control;

import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Registry;
import io.lhstore.protocol.wire.Claim;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Start;
import io.lhstore.protocol.wire.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.NullMarked;

/**
 * Registers starts and decides claims, in one order: a start learns of every grant before it, and its node's earlier starts get
 * none after it. Each is answered once it is committed. Those that come meanwhile share the next entry.
 */
@NullMarked
final class RegistryDesk {
    private final Layout layout;
    private final Registry committed;
    private final Tenure tenure;

    /** With all that this tenure has decided. */
    private final Registry decided = new Registry();

    private Marks.Builder news = Marks.newBuilder();
    private List<Runnable> answers = new ArrayList<>();
    private boolean committing;

    RegistryDesk(Layout layout, Registry committed, Tenure tenure) {
        this.layout = layout;
        this.committed = committed;
        this.tenure = tenure;
        decided.add(committed.save(_ -> true));
    }

    /** @param answer is given the starts and the grants */
    void register(Request.FetchTable request, Consumer<Marks> answer) {
        Start.Builder start = Start.newBuilder().setNode(request.getMarksOf()).setNumber(request.getRegisters());
        Runnable tell = () -> answer.accept(committed.save(this::isMember));
        if (committed.startOf(start.getNode()) >= start.getNumber()) {
            tenure.confirm(tell);
        } else {
            decide(Marks.newBuilder().addStarts(start).build(), tell);
        }
    }

    void serveClaim(Call call) {
        Claim claim = call.request().getAdmin().getClaim();
        Optional<Marks> grant = decided.judge(claim, Grants.registrar(layout.version()))
                .filter(_ -> isMember(claim.getGrant().getNode()));
        decide(
                grant.orElse(Marks.getDefaultInstance()),
                () -> call.reply(
                        Response.newBuilder().setCode(grant.isPresent() ? Response.Code.OK : Response.Code.CONFLICT)));
    }

    private boolean isMember(int node) {
        Member member = layout.member(node);
        return member != null && member.getState() != Member.State.REMOVED;
    }

    private void decide(Marks change, Runnable answer) {
        decided.add(change);
        news.mergeFrom(change);
        answers.add(answer);
        commit();
    }

    private void commit() {
        if (committing || answers.isEmpty()) {
            return;
        }
        committing = true;
        List<Runnable> due = answers;
        Table entry = Table.newBuilder().setMarks(news).build();
        answers = new ArrayList<>();
        news = Marks.newBuilder();
        tenure.propose(entry.toByteString(), () -> {
            committing = false;
            due.forEach(Runnable::run);
            commit();
        });
    }
}
