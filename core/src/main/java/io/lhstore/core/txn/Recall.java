package io.lhstore.core.txn;

import io.lhstore.core.bucket.Bucket;
import io.lhstore.core.bucket.KeptOutcomes;
import io.lhstore.core.bucket.OutcomePage;
import io.lhstore.core.io.HoleException;
import io.lhstore.core.io.RowChange;
import io.lhstore.core.io.Rows;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Call;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.runtime.PeerContext;
import io.lhstore.core.runtime.SlowReads;
import io.lhstore.core.settings.Setting;
import io.lhstore.core.txn.Verdict.Trace;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.wire.OutcomeState.Place;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Looks for an old commit in the {@link KeptOutcomes} of this bucket, and of those that it was split from. */
final class Recall {
    private final Bucket bucket;
    private final Tenure tenure;
    private final Context context;

    Recall(Bucket bucket, Tenure tenure) {
        this.bucket = bucket;
        this.tenure = tenure;
        context = tenure.context();
    }

    /** No client can send one, since its key is a bare position. */
    static boolean isQuestion(Request request) {
        return request.getCheck().hasListed() && request.getKey().size() == Keys.POSITION_BYTES;
    }

    /** For a call to a primary. It gives a commit timestamp, or says why there is none, or has the call tried again. */
    void search(Call call, LongConsumer committed, Consumer<Trace> notFound) {
        long start = call.request().getTimestamp();
        ask(call, bucket.outcomes().placesOf(start, bucket.level()).iterator(), Trace.UNLISTED, committed, notFound);
    }

    private void ask(Call call, Iterator<Place> places, Trace soFar, LongConsumer committed, Consumer<Trace> notFound) {
        if (!places.hasNext()) {
            notFound.accept(soFar);
            return;
        }
        Place place = places.next();
        Request.Builder question = Request.newBuilder()
                .setKey(Keys.startOf(place.getPosition()))
                .setTimestamp(call.request().getTimestamp());
        question.getCheckBuilder()
                .getListedBuilder()
                .setName(OutcomePage.nameOf(call.request().getKey()))
                .setLevel(place.getLevel());
        context.questions.add(new PeerContext.Question(question.build(), tenure.whileLasting(answer -> {
            if (call.isAnswered()) {
                return;
            }
            switch (answer.getCode()) {
                case OK -> committed.accept(answer.getTimestamp());
                case ROLLED_BACK -> ask(call, places, soFar, committed, notFound);
                case TOO_OLD -> ask(call, places, Trace.LIST_GONE, committed, notFound);
                default -> call.reply(Code.RETRY, answer.getDetail());
            }
        })));
    }

    /** A deposed leader may answer, once it has applied the split: no later commit concerns the asker. */
    void serve(Call call) {
        Request.Check.Listed sought = call.request().getCheck().getListed();
        long open = bucket.outcomes().open().find(call.request().getTimestamp(), sought.getName());
        if (bucket.level() < sought.getLevel()) {
            call.reply(Code.RETRY, Groups.name(bucket.number()) + " is changing its leader");
        } else if (open != Rows.NO_OUTCOME) {
            answer(call, open);
        } else {
            tenure.<Long>beginOnce(call, sought, this::openPages, commit -> answer(call, commit));
        }
    }

    private void openPages(SlowReads.Read<Long> read) {
        context.rows.export(
                OutcomePage.around(bucket.range().first(), read.request().getTimestamp()), pages -> read(read, pages));
    }

    private void read(SlowReads.Read<Long> read, Rows.Export pages) {
        int bytes = context.settings.getInt(Setting.BATCH_BYTES);
        context.rows.inBulk(_ -> pages.next(bytes), (List<RowChange> rows) -> {
            long commit = find(read, rows);
            if (commit == Rows.NO_OUTCOME && !rows.isEmpty() && !read.isAnswered() && !tenure.isOver()) {
                read(read, pages);
                return;
            }
            context.rows.inBulk(_ -> pages.close(), () -> {});
            if (!tenure.isOver()) {
                read.finish(commit, _ -> 0);
            }
        });
    }

    private long find(Call call, List<RowChange> rows) {
        Request request = call.request();
        for (RowChange row : rows) {
            if (row instanceof RowChange.CommitMarker page) {
                long name = request.getCheck().getListed().getName();
                long commit = OutcomePage.of(page).find(request.getTimestamp(), name);
                if (commit != Rows.NO_OUTCOME) {
                    return commit;
                }
            } else if (row instanceof RowChange.Hole hole) {
                context.rows.refuse(call, new HoleException(hole.span().from()));
            }
        }
        return Rows.NO_OUTCOME;
    }

    /** Clean-up may have run during the read. A commit that was applied here stays true, whatever came after. */
    private void answer(Call call, long commit) {
        KeptOutcomes outcomes = bucket.outcomes();
        long from = Math.max(outcomes.listedFrom(context.safePoint()), Math.max(outcomes.wholeFrom(), bucket.doubt()));
        if (commit != Rows.NO_OUTCOME) {
            call.reply(Response.newBuilder().setTimestamp(commit));
        } else {
            call.reply(call.request().getTimestamp() >= from ? Code.ROLLED_BACK : Code.TOO_OLD);
        }
    }
}
