package io.lhstore.raft;

import io.lhstore.protocol.table.Registry;
import io.lhstore.protocol.wire.Claim;
import io.lhstore.protocol.wire.Grant;
import io.lhstore.protocol.wire.Marks;
import io.lhstore.protocol.wire.Start;
import io.lhstore.raft.RaftHost.Verdict;
import java.util.Optional;
import java.util.function.Consumer;

/** The control group. A question and its answer are packets that the asker sends itself, so both can be late or lost. */
final class SimulatedRegistrar {
    private final RaftSimulation simulation;
    private Registry registry = new Registry();
    int number = 1;

    SimulatedRegistrar(RaftSimulation simulation) {
        this.simulation = simulation;
    }

    void rebuild() {
        simulation.count("registrars rebuilt");
        registry = new Registry();
        number++;
    }

    Grant lastGrant() {
        return registry.save(_ -> false).getGrantsList().stream().findAny().orElse(Grant.getDefaultInstance());
    }

    void register(SimulatedReplica replica) {
        Raft asker = replica.raft;
        Start.Builder start = Start.newBuilder().setNode(replica.id).setNumber(replica.start);
        registry.add(Marks.newBuilder().addStarts(start).build());
        Registration told = new Registration(number, lastGrant());
        simulation.later(replica, () -> {
            if (replica.raft == asker && asker.registration().registrar() < told.registrar()) {
                replica.knownRegistrar = Math.max(replica.knownRegistrar, told.registrar());
                asker.register(told);
            }
        });
    }

    void claim(SimulatedReplica replica, Claim claim, Consumer<Verdict> done) {
        Claim.Builder signed = claim.toBuilder();
        signed.getGrantBuilder().setStart(replica.start);
        simulation.later(replica, () -> {
            Optional<Marks> grant = registry.judge(signed.build(), number);
            grant.ifPresent(registry::add);
            Verdict verdict = grant.isPresent() ? Verdict.GRANTED : Verdict.REFUSED;
            simulation.count((claim.getBackersCount() > 0 ? "undoings " : "releases ") + verdict);
            simulation.later(replica, () -> done.accept(verdict));
        });
    }
}
