package io.lhstore.simulator.cluster;

import com.google.protobuf.ByteString;
import io.lhstore.core.runtime.Messages;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.wire.Command;
import io.lhstore.protocol.wire.Commands;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.LogBatch;
import io.lhstore.protocol.wire.LogEntry;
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
import java.util.Set;

/**
 * Compares what nodes say with what their logs have synced. Clients would see an early acknowledgement only if the power
 * failed within that millisecond, and the restart rule would hide most of those.
 */
final class Durability {
    /** A lock, by its key and start, or with no key a commit. The first commit at a timestamp is the primary's. */
    private record Write(ByteString key, long timestamp) {}

    private record Vote(int voter, int group, long term) {}

    private record Asked(int client, long id) {}

    private final Map<Write, BitSet> syncedBy = new HashMap<>();
    private final Map<ByteString, Commands> decoded = new HashMap<>();
    private final Set<Vote> votes = new HashSet<>();
    private final Map<Asked, Request> asked = new HashMap<>();
    private int majority = Integer.MAX_VALUE;

    void expect(int replicas) {
        majority = Math.min(majority, replicas / 2 + 1);
    }

    void synced(Port node, LogBatch batch) {
        for (LogRecord record : batch.getRecordsList()) {
            if (record.getVote().getNode() != 0) {
                votes.add(new Vote(
                        node.number(), record.getGroup(), record.getVote().getTerm()));
            } else if (record.hasAppend() && Groups.isBucket(record.getGroup())) {
                record.getAppend().getEntriesList().forEach(entry -> synced(node, entry));
            }
        }
    }

    private void synced(Port node, LogEntry entry) {
        Commands commands =
                decoded.computeIfAbsent(entry.getCommand(), bytes -> Messages.parse(Commands.parser(), bytes));
        for (Command command : commands.getCommandsList()) {
            if (command.getKind() == Command.Kind.LOCK) {
                synced(node, new Write(command.getKey(), command.getStart()));
            } else if (command.getKind() == Command.Kind.COMMIT || command.getKind() == Command.Kind.PUT) {
                synced(node, new Write(ByteString.EMPTY, command.getCommit()));
            }
        }
    }

    private void synced(Port node, Write write) {
        syncedBy.computeIfAbsent(write, _ -> new BitSet()).set(node.number());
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
                || request.hasPutPage()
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
                    disks >= majority,
                    () -> "P1: acknowledged when " + disks + " logs had synced it: " + FrameText.of(request));
        }
    }
}
