package io.lhstore.core.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.lhstore.core.control.jobs.Archives;
import io.lhstore.core.replica.Machine;
import io.lhstore.core.replica.Replica;
import io.lhstore.core.replica.Service;
import io.lhstore.core.replica.Tenure;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.Registry;
import io.lhstore.protocol.wire.Archive;
import io.lhstore.protocol.wire.Footprint;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.Parameters;
import io.lhstore.protocol.wire.Table;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The control group's replicated state: the table, its {@link Archives}, the {@link FolderMarks} and the {@link Registry}.
 * Each log entry is a delta, or only marks, which hold the last two. */
public final class ControlGroup implements Machine {
    private final Layout layout = new Layout();
    private final Archives archives = new Archives();
    private final FolderMarks marks = new FolderMarks();
    private final Registry registry = new Registry();

    public ControlGroup(Table state) {
        apply(state);
    }

    @Override
    public void apply(ByteString command, Replica replica) {
        if (!apply(withRetired(Messages.parse(Table.parser(), command)))) {
            throw new IllegalStateException("a change does not follow table version " + layout.version()
                    + ". The control group may have gone on from an old copy of a disk, without changes that this node"
                    + " has. Keep this folder, and see `lhstore recover`");
        }
    }

    /** So that every node hears of the jobs that the change archives. */
    private static Table withRetired(Table change) {
        if (change.getArchive().getJobsCount() == 0) {
            return change;
        }
        Table.Builder table = change.toBuilder();
        change.getArchive()
                .getJobsList()
                .forEach(job -> table.addRetiredBuilder()
                        .setVersion(change.getVersion())
                        .setJob(job));
        return table.build();
    }

    private boolean apply(Table table) {
        archives.add(table.getArchive());
        table.getMarks().getMarksList().forEach(marks::add);
        registry.add(table.getMarks());
        return isOnlyMarks(table)
                || layout.apply(table.toBuilder().clearArchive().clearMarks().build());
    }

    private static boolean isOnlyMarks(Table entry) {
        return entry.hasMarks() && entry.getVersion() == 0;
    }

    public List<Footprint> marksOf(int node) {
        return marks.of(node);
    }

    /** The grants if these entries were applied too. A bucket may be named twice. */
    public List<Grant> grantsAfter(List<LogEntry> unapplied) {
        Stream<Marks> later = unapplied.stream()
                .filter(LogEntry::hasCommand)
                .map(entry -> Messages.parse(Table.parser(), entry.getCommand()).getMarks());
        return Stream.concat(Stream.of(registry.save(_ -> false)), later)
                .flatMap(saved -> saved.getGrantsList().stream())
                .toList();
    }

    public Optional<Table> changesSince(long version) {
        return layout.version() > version ? Optional.of(layout.since(version)) : Optional.empty();
    }

    /** The version, observers, tables, holds and parameters if these entries were applied too. Each delta has all of those. */
    public Table ordersAfter(List<LogEntry> unapplied) {
        Table last = layout.since(layout.version());
        Parameters parameters = layout.parameters();
        for (LogEntry entry : unapplied) {
            Table change = entry.hasCommand() ? Messages.parse(Table.parser(), entry.getCommand()) : null;
            if (change != null && !isOnlyMarks(change)) {
                last = change;
                parameters = Layout.completed(change.getParameters(), parameters);
            }
        }
        return Table.newBuilder()
                .setVersion(last.getVersion())
                .setObservers(last.getObservers())
                .setTables(last.getTables())
                .addAllHolds(last.getHoldsList())
                .setParameters(parameters)
                .build();
    }

    @Override
    public MessageLite save() {
        Archive archive = archives.save();
        Table.Builder state = layout.whole().toBuilder();
        if (!archive.equals(Archive.getDefaultInstance())) {
            state.setArchive(archive);
        }
        Marks all = marks.save(this::isMember).toBuilder()
                .mergeFrom(registry.save(this::isMember))
                .build();
        if (!all.equals(Marks.getDefaultInstance())) {
            state.setMarks(all);
        }
        return state.build();
    }

    private boolean isMember(int node) {
        Member member = layout.member(node);
        return member != null && member.getState() != Member.State.REMOVED;
    }

    @Override
    public Service serve(Tenure tenure) {
        return new ControlService(layout, archives, marks, registry, tenure);
    }
}
