package io.lhstore.simulator.cluster;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.Votes;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.Configuration;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogEntry;
import io.lhstore.protocol.wire.LogPoint;
import io.lhstore.protocol.wire.LogRecord;
import io.lhstore.protocol.wire.RaftMessage;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.world.FrameText;
import io.lhstore.simulator.world.Violation;
import io.lhstore.simulator.world.Wires.Port;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Compares what nodes say with what their logs have synced. Clients would see an early acknowledgement only if the power
 * failed within that millisecond, and the restart rule would hide most of those.
 */
final class Durability {
    /** A lock, by its key and start, or with no key a commit. The first commit at a timestamp is the primary's. */
    private record Write(ByteString key, long timestamp) {}

    private record Vote(int voter, int group, long term) {}

    private record Asked(int client, long id) {}

    private record Log(int node, int group) {}

    private final Map<Write, BitSet> syncedBy = new HashMap<>();
    private final Map<Write, Integer> needed = new HashMap<>();

    /** The disks that an entry needs, from each index on. Unknown for a split's child until its members change. */
    private final Map<Log, NavigableMap<Long, Integer>> neededFrom = new HashMap<>();

    private final Map<ByteString, Commands> decoded = new HashMap<>();
    private final Set<Vote> votes = new HashSet<>();
    private final Map<Asked, Request> asked = new HashMap<>();
    private int majority = Integer.MAX_VALUE;
    private boolean mayBeRebuilt;

    void expect(int replicas) {
        majority = Math.min(majority, replicas / 2 + 1);
    }

    void expectRebuiltGroups() {
        mayBeRebuilt = true;
    }

    void synced(Port node, LogBatch batch) {
        for (LogRecord record : batch.getRecordsList()) {
            if (record.getVote().getNode() != 0) {
                votes.add(new Vote(
                        node.number(), record.getGroup(), record.getVote().getTerm()));
            } else if (Groups.isBucket(record.getGroup())) {
                synced(node, record);
            }
        }
    }

    private void synced(Port node, LogRecord record) {
        NavigableMap<Long, Integer> log =
                neededFrom.computeIfAbsent(new Log(node.number(), record.getGroup()), _ -> new TreeMap<>());
        if (record.hasInstalled()) {
            LogPoint point = record.getInstalled().getPoint();
            log.clear();
            log.put(point.getIndex(), disksFor(point.getConfiguration()));
        } else if (record.hasAppend()) {
            long index = record.getAppend().getFirst();
            log.tailMap(index).clear();
            for (LogEntry entry : record.getAppend().getEntriesList()) {
                if (entry.hasConfiguration()) {
                    log.put(index, disksFor(entry.getConfiguration()));
                }
                synced(node, entry, log.isEmpty() ? 0 : log.lastEntry().getValue());
                index++;
            }
        }
    }

    /** A majority of one vote fewer, since the leader may drop a voter before an entry has committed. */
    private static int disksFor(Configuration configuration) {
        return (Votes.of(configuration).size() + 1) / 2;
    }

    private void synced(Port node, LogEntry entry, int disks) {
        Commands commands =
                decoded.computeIfAbsent(entry.getCommand(), bytes -> Messages.parse(Commands.parser(), bytes));
        for (Command command : commands.getCommandsList()) {
            if (command.getKind() == Command.Kind.LOCK) {
                synced(node, new Write(command.getKey(), command.getStart()), disks);
            } else if (command.getKind() == Command.Kind.COMMIT || command.getKind() == Command.Kind.PUT) {
                synced(node, new Write(ByteString.EMPTY, command.getCommit()), disks);
            }
        }
    }

    private void synced(Port node, Write write, int disks) {
        syncedBy.computeIfAbsent(write, _ -> new BitSet()).set(node.number());
        needed.merge(write, disks, Math::min);
    }

    Frame sent(Port from, Port to, Frame frame) {
        for (RaftMessage message : frame.getRaftList()) {
            if (message.getKind() == RaftMessage.Kind.VOTED || message.getKind() == RaftMessage.Kind.VOTE) {
                Violation.unless(
                        votes.contains(new Vote(from.number(), message.getGroup(), message.getTerm())),
                        () -> from.endpoint().name() + " sent a vote that is not on its disk: "
                                + FrameText.of(message));
            }
        }
        if (from.endpoint() instanceof Client) {
            frame.getRequestsList().forEach(request -> asks(from, request));
        } else if (to.endpoint() instanceof Client) {
            frame.getResponsesList().forEach(response -> answers(to, response));
        }
        return frame;
    }

    private void asks(Port client, Request request) {
        if (request.hasPrewrite()
                || request.getCoordinate().hasCommit()
                || (request.hasCommit() && !request.getCommit().getSecondary())) {
            asked.put(new Asked(client.number(), request.getId()), request);
        }
    }

    private void answers(Port client, Response response) {
        Request request = response.getCode() == Response.Code.OK
                ? asked.remove(new Asked(client.number(), response.getId()))
                : null;
        if (request != null) {
            Write write = request.hasPrewrite()
                    ? new Write(request.getKey(), request.getTimestamp())
                    : new Write(ByteString.EMPTY, response.getTimestamp());
            int disks = syncedBy.getOrDefault(write, new BitSet()).cardinality();
            Violation.unless(
                    disks >= (mayBeRebuilt ? 1 : Math.max(majority, needed.getOrDefault(write, 0))),
                    () -> "P1: acknowledged when " + disks + " logs had synced it: " + FrameText.of(request));
        }
    }
}
