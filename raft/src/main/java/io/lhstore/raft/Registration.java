package io.lhstore.raft;

import io.lhstore.protocol.Plants;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Grants;
import io.lhstore.protocol.wire.Bench;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.RaftMessage;
import org.jspecify.annotations.NullMarked;

/**
 * What the control group has told this start: the group's last grant, which an old or empty disk may have forgotten.
 *
 * @param registrar as a bench names it, or 0 until the start has registered
 * @param grant the default one if there is none
 */
@NullMarked
public record Registration(int registrar, Grant grant) {
    static final Registration NONE = new Registration(0, Grant.getDefaultInstance());

    /** Whether an answer from that node may be counted. A registrar that is newer than this node's table may be a rebuilt one. */
    static boolean admits(int from, RaftMessage answer, Bench bench, RaftHost host) {
        return bench.getRegistrar() == 0
                || answer.getProven()
                || !bench.getPairList().contains(from)
                || (answer.getRegistrar() >= bench.getRegistrar() && answer.getRegistrar() <= host.registrar())
                || Plants.isOn("unregistered-start-counts");
    }

    /** Whether the candidate may lack what was committed under the grant. */
    boolean overrules(RaftMessage request) {
        return Grants.overrules(grant, Generations.of(request.getIndex()), request.getLogTerm())
                && !Plants.isOn("voter-ignores-grant");
    }
}
