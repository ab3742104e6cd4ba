package io.lhstore.core.node;

import io.lhstore.core.control.ControlGroup;
import io.lhstore.core.replica.ConfirmedTable;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Replicas;
import io.lhstore.core.runtime.Context;
import io.lhstore.core.settings.Counter;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.Loops;
import io.lhstore.protocol.wire.FolderWord;
import io.lhstore.protocol.wire.Folders;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Refill;
import io.lhstore.protocol.wire.Report;
import io.lhstore.protocol.wire.Start;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches an old copy of a folder wherever another node has heard something later from it. Frames say how many batches
 * their sender has synced. A {@link Witness} hears nothing from a new start until that says that it holds what was last
 * heard. A node whose {@link FolderHistory} lacks it counts as emptied from then on, and keeps its data.
 * One that lacks only some {@link Refills} counts as emptied in their groups.
 *
 * <p>The control group is a witness too, by the marks in reports. Each start asks it for those, and is <em>vetted</em> then.
 *
 * <p>Only synced batches are told of, so no crash makes a folder look old. To pass proves nothing: the copy may be from
 * after the witness last heard its node. The restart rule therefore applies all the same.
 */
@NullMarked
final class OldCopies implements ConfirmedTable.Folder {
    private static final Logger LOG = LoggerFactory.getLogger(OldCopies.class);

    /** What was heard is logged with a batch that is synced anyway, at most so often. */
    private static final int NOTE_MILLIS = 500;

    /** For so long after a start, its frames spare most peers the question. */
    private static final int VOLUNTEER_MILLIS = 10_000;

    private static final String REPLACED_IN_PART =
            "data folder is an old copy for the buckets that the node has served from another folder since. It keeps"
                    + " their data, but counts as empty in them until it has caught up";

    private record Briefing(long start, long connection) {}

    private final Context context;
    private final Replicas replicas;
    private final BiConsumer<Long, Frame.Builder> replies;
    private final FolderHistory history = new FolderHistory();
    private final Witness witness = new Witness();
    private final Refills refills = new Refills();
    private final Proofs proofs = new Proofs();
    private final TwinWords twinWords = new TwinWords();

    /** By node: the start that was last told the numbers of all others. */
    private final Int2ObjectMap<Briefing> briefings = new Int2ObjectOpenHashMap<>();

    /** By node: its last start that was heard. */
    private final Int2LongMap met = new Int2LongOpenHashMap();

    private Supplier<List<Start>> knownStarts = List::of;
    private Consumer<Start> registeredStarts = _ -> {};
    private LongConsumer earlierStarts = _ -> {};

    /** Whether this start or an earlier one has logged the history. No batch of a folder is told of before that. */
    private boolean everLogged;

    /** 0 if no history was logged: however long such a log is, it has no batch that anybody has heard of. */
    private long replayedBatches;

    private boolean startedEmpty;
    private long start;
    private long volunteerUntil;
    private long noteAt;
    private long listAt;
    private boolean logged;
    private boolean durable;

    /** Frames name this folder. It lags behind the history's until all is out of the way that was said as the old one. */
    private FolderWord shown = FolderWord.getDefaultInstance();

    /** @param replies sends on a connection, since the address may lead to another process, or be in no table here */
    OldCopies(Context context, Replicas replicas, BiConsumer<Long, Frame.Builder> replies) {
        this.context = context;
        this.replicas = replicas;
        this.replies = replies;
    }

    void restore(Folders saved) {
        everLogged |= saved.getStartsCount() > 0;
        history.restore(saved);
        saved.getHeardList().forEach(witness::restore);
        saved.getRefillsList().forEach(refills::add);
    }

    /** All folders with no history have one id, so that any of them is compared with the one that comes to have one. */
    Folders save() {
        Folders.Builder own = everLogged ? history.save() : Folders.newBuilder();
        return own.addAllHeard(witness.all()).addAllRefills(refills.all()).build();
    }

    void noteReplayed() {
        replayedBatches = everLogged ? context.log.durableSequence() : 0;
        startedEmpty = context.self() == 0;
    }

    /** Call once this start has its number. Only the first call counts. */
    void begin(Starts starts) {
        if (start == 0) {
            start = starts.own().getNumber();
            knownStarts = starts::all;
            earlierStarts = starts::learnOwn;
            registeredStarts = starts::learn;
            replicas.confirmedTable.vet(this);
            volunteerUntil = context.now() + VOLUNTEER_MILLIS;
            if (startedEmpty) {
                history.beginAnew(newId(), start, 0);
            }
            history.add(start, replayedBatches);
            shown = history.identity();
            noteOwnWord();
        }
    }

    /** If a start with a higher number has been vetted, this one ends, or starts again above that. */
    @Override
    public boolean vet(Marks marks) {
        long highest = marks.getMarksList().stream()
                .mapToLong(Footprint::getStart)
                .max()
                .orElse(0);
        if (highest > start) {
            earlierStarts.accept(highest);
            return false;
        }
        if (marks.getMarksList().stream().anyMatch(mark -> history.isOutdatedBy(mark, context.log.durableSequence()))) {
            countAsEmptied(marks.getKeeper());
        }
        return true;
    }

    @Override
    public long start() {
        return start;
    }

    @Override
    public boolean learnStarts(List<Start> registered) {
        if (!Plants.isOn("registrar-tells-no-starts")) {
            registered.forEach(registeredStarts);
        }
        return registered.stream().noneMatch(other -> other.getNode() == context.self() && other.getNumber() > start);
    }

    @Override
    public void addMark(Report.Builder report) {
        if (durable) {
            report.setMark(Witness.footprint(context.self(), start, word().build()));
        }
    }

    /** An operator says that no second process has run as this node. */
    void vouchAlone() {
        if (context.layout.featureLevel() >= FeatureLevel.TWIN_WORDS) {
            twinWords.give(knownStarts.get(), context.now());
        }
    }

    private void exchangeTwinWords(long connection, Frame frame) {
        if (frame.getFolder().getAloneFor() == start
                && replicas.all().stream().anyMatch(replica -> replica.raft().isEmptied())
                && twinWords.knownAlone().add(frame.getFrom())) {
            noteOwnWord();
        }
        if (twinWords.isOwed(frame, context.now())) {
            tell(connection, frame, word().setAloneFor(frame.getStart()));
        }
    }

    private void noteOwnWord() {
        replicas.folderWords.note(context.self(), word().build());
    }

    /** Call just before a batch is synced. */
    void addToBatch() {
        if (start == 0) {
            return;
        }
        if (!logged) {
            logHistory();
        }
        if (context.now() >= noteAt) {
            noteAt = context.now() + NOTE_MILLIS;
            if (history.isFilling() && isProvenEverywhere()) {
                history.noteFilled();
                proofs.clear();
                twinWords.knownAlone().clear();
                noteOwnWord();
                logHistory();
            }
            if (history.isUnproven()
                    && replicas.all().stream()
                            .anyMatch(replica -> replica.raft().isProven())) {
                history.noteProven();
                logHistory();
            }
            logNews();
        }
    }

    /** Until then a former folder may hold the only copy of something, and must be able to return. */
    private boolean isProvenEverywhere() {
        int[] groups = IntStream.range(Groups.ORACLE, context.layout.buckets())
                .filter(group -> context.layout.replicas(group).contains(context.self()))
                .toArray();
        return groups.length > 0
                && IntStream.of(groups).allMatch(this::isProven)
                // The table of an old copy may lack some of the node's groups.
                && (startedEmpty || replicas.fullDisks.areAllRefilled());
    }

    private boolean isProven(int group) {
        Replica replica = replicas.find(group);
        return replica != null && replica.raft().isProven();
    }

    /** An operator says that this node is lost for good. */
    void giveUp(int node) {
        witness.giveUp(node);
        if (context.layout.featureLevel() >= FeatureLevel.TWIN_WORDS) {
            twinWords.giveUp(node);
        }
        logNews();
    }

    private void logNews() {
        List<Footprint> news = witness.takeNews();
        if (!news.isEmpty()) {
            log(Folders.newBuilder().addAllHeard(news));
        }
    }

    /** After {@link Starts#sign}. */
    Frame.Builder sign(Frame.Builder frame) {
        if (frame.getStart() == 0 || frame.hasFolder()) {
            return frame;
        }
        return frame.setFolder(context.now() < volunteerUntil ? word().setHolds(history.previous()) : word());
    }

    /** Whether a frame that {@link Starts} admits may be acted on. */
    boolean admits(long connection, Frame frame) {
        if (frame.getFolder().hasAsks()) {
            answer(connection, frame);
            return false;
        }
        if (frame.getFolder().getMissedCount() > 0) {
            concede(connection, frame);
            return false;
        }
        if (frame.hasFolder()) {
            replicas.folderWords.note(frame.getFrom(), frame.getFolder());
            brief(connection, frame);
            adoptMarks(frame);
        }
        Footprint question = witness.hear(frame);
        if (question != null && !frame.getFolder().getAnswers()) {
            reply(
                    connection,
                    frame,
                    Frame.newBuilder().setFolder(FolderWord.newBuilder().setAsks(question)));
        }
        if (witness.doubts(frame.getFrom())) {
            return false;
        }
        exchangeTwinWords(connection, frame);
        noteRefill(frame);
        List<Refill> missed = refills.missedBy(frame);
        if (frame.getFolder().getAnswers()) {
            return false;
        }
        if (missed.isEmpty()) {
            tellProofs(connection, frame);
        } else {
            reply(
                    connection,
                    frame,
                    Frame.newBuilder().setFolder(FolderWord.newBuilder().addAllMissed(missed)));
        }
        return missed.isEmpty();
    }

    private void tellProofs(long connection, Frame frame) {
        if (!durable || !history.isFilling() || frame.getStart() == 0 || shown.getId() != history.id()) {
            return;
        }
        if (context.now() >= listAt) {
            listAt = context.now() + NOTE_MILLIS;
            if (!isProvenEverywhere()) {
                proofs.note(replicas.all());
            }
        }
        List<Integer> news = proofs.takeNewsFor(connection, frame);
        if (!news.isEmpty()) {
            tell(connection, frame, word().setHolds(history.previous()).addAllProven(news));
        }
    }

    private void noteRefill(Frame frame) {
        if (frame.getFolder().getProvenCount() > 0) {
            Refill refill = Refill.newBuilder()
                    .setNode(frame.getFrom())
                    .setFolder(frame.getFolder().getId())
                    .setStart(frame.getStart())
                    .addAllGroups(frame.getFolder().getProvenList())
                    .build();
            refills.add(refill);
            log(Folders.newBuilder().addRefills(refill));
        }
    }

    /** The folder keeps its id, since other nodes may know more against it. */
    private void concede(long connection, Frame frame) {
        boolean hadConceded = history.hasConceded();
        List<Integer> groups = frame.getFolder().getMissedList().stream()
                .filter(refill -> refill.getNode() == context.self())
                .flatMap(refill -> history.concede(refill).stream())
                .toList();
        if (!groups.isEmpty()) {
            if (!hadConceded) {
                context.count(Counter.OLD_COPIES_CAUGHT);
            }
            groups.forEach(replicas::countAsEmptied);
            noteOwnWord();
            proofs.clear();
            LOG.warn("This node's {}", REPLACED_IN_PART);
            logHistory();
            context.log.afterSync(context.outbox::dropRaft);
        }
        context.log.afterSync(() -> tell(connection, frame, word().setConcedes(true)));
    }

    /** A folder that an earlier start has used may be an old copy, which has forgotten that some process was overtaken. */
    private void brief(long connection, Frame frame) {
        Briefing last = briefings.get(frame.getFrom());
        FolderWord word = frame.getFolder();
        boolean isUsed = word.getFound() > 0 || word.getCaught() || word.getId() == 0;
        if (isUsed
                && frame.getStart() != 0
                && (last == null || last.start != frame.getStart() || last.connection != connection)) {
            briefings.put(frame.getFrom(), new Briefing(frame.getStart(), connection));
            reply(connection, frame, Frame.newBuilder().addAllStarts(knownStarts.get()));
        }
    }

    /** A replica of the control group must catch copies even if that has lost its majority: a rebuilt one has no marks. */
    private void adoptMarks(Frame frame) {
        if (frame.getStart() != 0 && met.put(frame.getFrom(), frame.getStart()) != frame.getStart()) {
            Replica replica = replicas.find(Groups.CONTROL);
            if (replica != null && replica.machine() instanceof ControlGroup control) {
                control.marksOf(frame.getFrom()).stream()
                        .filter(mark -> mark.getStart() < frame.getStart())
                        .forEach(witness::adopt);
            }
        }
    }

    boolean isCaught() {
        return history.caughtBy() != 0 || history.hasConceded();
    }

    /** For a node that is being filled. */
    List<String> warnings() {
        return isCaught() ? List.of("its " + verdict()) : List.of();
    }

    private String verdict() {
        if (history.hasConceded()) {
            return REPLACED_IN_PART;
        }
        return "data folder is an old copy, or was declared lost, as node %d has shown. It keeps its data, but counts as empty until it has caught up"
                .formatted(Loops.nodeOf(history.caughtBy(), context.layout));
    }

    private void answer(long connection, Frame frame) {
        Footprint asked = frame.getFolder().getAsks();
        if (shown.getId() != history.id() || asked.getNode() != context.self()) {
            return;
        }
        if (history.lacks(asked, context.log.durableSequence())) {
            countAsEmptied(frame.getFrom());
        } else {
            proofs.repeatFor(frame.getFrom());
            tell(connection, frame, word().setHolds(asked));
        }
    }

    private void tell(long connection, Frame to, FolderWord.Builder word) {
        reply(connection, to, Frame.newBuilder().setStart(start).setFolder(word.setAnswers(true)));
    }

    private void countAsEmptied(int accuser) {
        if (!history.hasConceded()) {
            context.count(Counter.OLD_COPIES_CAUGHT);
        }
        proofs.clear();
        replicas.countAsEmptied();
        history.beginAnew(newId(), start, accuser);
        noteOwnWord();
        history.add(start, context.log.durableSequence());
        LOG.warn("This node's {}", verdict());
        logHistory();
        context.log.afterSync(() -> {
            context.outbox.dropRaft();
            shown = history.identity();
        });
    }

    private void logHistory() {
        logged = true;
        everLogged = true;
        log(history.save());
        context.log.afterSync(() -> durable = true);
    }

    private int newId() {
        return context.random.nextInt(1, Integer.MAX_VALUE);
    }

    private FolderWord.Builder word() {
        return shown.toBuilder()
                .setFilled(history.filled())
                .setCaught(isCaught())
                .addAllKnownAlone(twinWords.knownAlone())
                .setFound(replayedBatches)
                .setBatch(durable ? context.log.durableSequence() : 0);
    }

    private void reply(long connection, Frame to, Frame.Builder reply) {
        replies.accept(connection, reply.setToLoop(to.getFromLoop()));
    }

    private void log(Folders.Builder folders) {
        context.log.append(LogRecord.newBuilder().setFolders(folders).build());
    }
}
