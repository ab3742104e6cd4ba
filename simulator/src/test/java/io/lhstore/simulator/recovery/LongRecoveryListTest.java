package io.lhstore.simulator.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.client.Key;
import io.lhstore.client.admin.Casualty;
import io.lhstore.client.admin.Recovery;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.PeerMessage;
import io.lhstore.protocol.wire.RecoveryPlan.Stage;
import io.lhstore.protocol.wire.RecoveryReport;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.Rescuer;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Hold;
import io.lhstore.simulator.script.Script;
import io.lhstore.simulator.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A recovery whose list of transactions is many times as long as a page. */
class LongRecoveryListTest extends Script {
    private static final int BUCKETS = 2;
    private static final int PAGE_BYTES = 100_000;
    private static final int TRANSACTIONS = 200;
    private static final int KEY_BYTES = 6000;

    /** By start, the key that it has locked. */
    private final Map<Long, String> stranded = new TreeMap<>();

    private final List<Integer> lost = new ArrayList<>();
    private Rescuer rescuer;
    private int longestMessage;

    private void strand(int transactions) {
        settings = settings.with(Setting.BATCH_BYTES, PAGE_BYTES);
        controlNodes = 3;
        start(8, BUCKETS);
        rescuer = new Rescuer(cluster);
        lose(0);
        for (int i = 0; i < transactions; i++) {
            long start = timestamp();
            stranded.put(start, keyIn(1, BUCKETS, start + "l".repeat(KEY_BYTES)));
            send(prewrite(stranded.get(start), start, primary(start), "v"));
        }
    }

    @Test
    void itIsWholeThoughNoMessageHoldsIt() {
        strand(TRANSACTIONS);
        hold(Request.class, request -> measure(request.getAdmin().getSerializedSize()));
        hold(Response.class, response -> measure(response.getTable().getSerializedSize()));
        hold(PeerMessage.class, message -> measure(message.getDirective().getSerializedSize()));

        rescuer.recover(lost);

        assertThat(longestMessage).isBetween(KEY_BYTES, 2 * PAGE_BYTES);
        assertWhole(rescuer.casualties);
    }

    @Test
    void aNewLeaderGetsThePagesThatOnlyTheOldOneHad() {
        strand(TRANSACTIONS);
        Hold<Request> later = hold(
                Request.class, request -> request.getAdmin().getRecoveryReport().getSkipped() > 50);
        Recovery.Plan plan = begin();
        eventually("some pages have come", later::hasCaught);
        Host old = leader(Groups.CONTROL);
        Runnable reconnect = isolate(old.port());
        seconds(5);
        later.stopCatching();
        reconnect.run();

        rescuer.await(plan);
        assertWhole(rescuer.casualties);
    }

    @Test
    void aNewLeaderGoesOnWithTheListings() {
        strand(TRANSACTIONS);
        Hold<PeerMessage> listed = hold(
                PeerMessage.class,
                message -> message.getDirective().getTable().getNextPage() > TablePages.LISTINGS + 5);
        Recovery.Plan plan = begin();
        until("some are listed", listed::hasCaught);
        listed.stopCatching();
        assertThat(cluster.layout.recovery().getListings()).isZero();
        Runnable reconnect = isolate(leader(Groups.CONTROL).port());
        seconds(5);
        reconnect.run();

        rescuer.await(plan);
        assertWhole(rescuer.casualties);
    }

    @Test
    void aPlanThatTakesOverFromALostControlGroupHasItsVerdicts() {
        strand(TRANSACTIONS);
        Recovery.Plan first = rescuer.recovery.plan(lost).orElseThrow();
        hold(Request.class, request -> {
            RecoveryReport report = request.getAdmin().getRecoveryReport();
            return report.getId() == first.id() && report.getStep() == Stage.SETTLING_VALUE;
        });
        rescuer.begin(first);
        eventually("it settles", () -> isFirstAt(Stage.SETTLING));
        seconds(5);
        lose(Groups.CONTROL);

        rescuer.recover(lost);
        assertWhole(rescuer.casualties);
        assertWhole(rescuer.recovery.last().orElseThrow().earlier().getFirst().casualties());
    }

    private boolean isFirstAt(Stage stage) {
        return cluster.layout.recovery().getStage() == stage
                && cluster.layout.recovery().getEarlierCount() == 0;
    }

    private Recovery.Plan begin() {
        Recovery.Plan plan = rescuer.recovery.plan(lost).orElseThrow();
        rescuer.begin(plan);
        return plan;
    }

    private void lose(int group) {
        for (Host doomed : List.of(leader(group), followers(group).getLast())) {
            lost.add(id(doomed));
            doomed.destroy();
        }
    }

    private boolean measure(int bytes) {
        longestMessage = Math.max(longestMessage, bytes);
        return false;
    }

    private String primary(long start) {
        return keyIn(0, BUCKETS, start + "p".repeat(KEY_BYTES));
    }

    private void assertWhole(List<Casualty> casualties) {
        assertThat(casualties).extracting(Casualty::start).containsExactlyElementsOf(stranded.keySet());
        assertThat(casualties.stream().filter(each -> !isNamed(each)).count())
                .as("not fully named")
                .isZero();
        rescuer.keepAll();
        stranded.values()
                .forEach(key ->
                        assertThat(send(getAt(key, timestamp())).getValue()).isEmpty());
    }

    private boolean isNamed(Casualty casualty) {
        return casualty.primary().equals(Key.decode(Recorded.encode(primary(casualty.start()))))
                && casualty.locked().equals(List.of(Key.decode(Recorded.encode(stranded.get(casualty.start())))));
    }
}
