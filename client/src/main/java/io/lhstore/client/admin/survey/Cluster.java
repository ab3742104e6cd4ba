package io.lhstore.client.admin.survey;

import io.lhstore.client.UnavailableException;
import io.lhstore.client.driver.Driver;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.Orders;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.table.Layout;
import io.lhstore.protocol.table.TablePages;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Member;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Table;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Questions to particular nodes. Only {@link #confirmedLayout} and {@link #order} need a quorum. */
public final class Cluster {
    public static final Request.Inspect BRIEF = Request.Inspect.getDefaultInstance();
    public static final Request.Inspect FULL =
            Request.Inspect.newBuilder().setAllReplicas(true).build();

    private static final int SHORTEST_SILENCE_MILLIS = 3000;
    /** For a node that the table calls down. A large cluster always has one, and every survey would wait for it. */
    private static final int DOWN_MILLIS = 700;

    private static final int SHORTEST_PAUSE_MILLIS = 50;
    private static final int LONGEST_PAUSE_MILLIS = 2000;
    private static final int LATE_POLL_MILLIS = 200;
    private static final int OTHERS_ASKED = 8;
    private static final String NO_CLUSTER = "no node that answers belongs to a cluster yet: ";

    /** What each address said, or why it said nothing. */
    public record Answers(Map<String, NodeInfo> infos, Map<String, String> failures) {}

    private final Driver driver;

    public Cluster(Driver driver) {
        this.driver = driver;
    }

    public List<String> seeds() {
        return driver.addresses();
    }

    public long timeoutMillis() {
        return driver.timeoutMillis();
    }

    /** After this long, one node among many counts as silent. The rest of the timeout is for asking others. */
    private long silenceMillis() {
        return Math.max(SHORTEST_SILENCE_MILLIS, timeoutMillis() / 10);
    }

    /** An answer other than OK is an error. */
    public CompletableFuture<Response> ask(@Nullable String address, Request.Builder request) {
        return ask(address, request.build(), driver.timeoutMillis());
    }

    public CompletableFuture<Response> ask(@Nullable String address, Request request, long timeoutMillis) {
        return driver.call(address, request, timeoutMillis).thenApply(response -> {
            if (response.getCode() != Response.Code.OK) {
                throw Engine.failure(response);
            }
            return response;
        });
    }

    /** The Unix time by most of the clocks that some node hears. This machine's may be wrong. */
    public long nowMillis() {
        return Survey.nowMillis(List.of(
                Driver.join(ask(null, Request.newBuilder().setInspect(BRIEF))).getInfo()));
    }

    /** A new one, for an order. */
    public long timestamp() {
        Request.Builder one = Request.newBuilder()
                .setTimestamps(Request.Timestamps.newBuilder().setCount(1));
        return Driver.join(ask(null, one)).getTimestamp();
    }

    /** The placement table without members and placements. Unless it is confirmed, it is that of any node. */
    public Table header(boolean confirmed) {
        Request.FetchTable.Builder fetch = Request.FetchTable.newBuilder()
                .setSince(Long.MAX_VALUE)
                .setPage(0)
                .setConfirmed(confirmed);
        return Driver.join(ask(null, Request.newBuilder().setFetchTable(fetch))).getTable();
    }

    /** See {@link Orders#give}. */
    public Orders.Answer order(AdminRequest.Builder order) {
        return driver.awaitInTime(
                engine -> new Orders(engine, timeoutMillis()).give(order.build(), new SecureRandom()));
    }

    public Answers inspect(List<String> addresses, Request.Inspect inspect) {
        return inspect(addresses, inspect, Set.of());
    }

    private Answers inspect(List<String> addresses, Request.Inspect inspect, Set<String> down) {
        Map<String, CompletableFuture<Response>> asked = new LinkedHashMap<>();
        addresses.forEach(address ->
                asked.put(address, inspect(address, inspect, down.contains(address) ? DOWN_MILLIS : silenceMillis())));
        Answers answers = new Answers(new LinkedHashMap<>(), new LinkedHashMap<>());
        asked.forEach((address, answer) -> {
            try {
                answers.infos.put(address, Driver.join(answer).getInfo());
            } catch (UnavailableException e) {
                answers.failures.put(address, String.valueOf(e.getMessage()));
            }
        });
        return answers;
    }

    private CompletableFuture<Response> inspect(String address, Request.Inspect inspect, long millis) {
        Request request = Request.newBuilder().setInspect(inspect).build();
        return ask(address, request, Math.min(millis, driver.timeoutMillis()));
    }

    /**
     * A hint, which may be of any age: the table of the first node, given or learned of, to show that it has one. Fails at
     * once if all say they have none.
     */
    public Layout layout() {
        Layout layout = new Layout();
        update(layout, firstWithTable(timeoutMillis()));
        return layout;
    }

    /** The table with every change that was made before this call. It needs the control group. */
    public Layout confirmedLayout() {
        Layout layout = layout();
        TablePages pages = new TablePages();
        Table change = null;
        while (change == null) {
            Request.FetchTable.Builder fetch = nextPage(layout, pages).setConfirmed(true);
            change = pages.add(Driver.join(ask(null, Request.newBuilder().setFetchTable(fetch)))
                    .getTable());
        }
        layout.apply(change);
        return layout;
    }

    private static Request.FetchTable.Builder nextPage(Layout layout, TablePages pages) {
        return Request.FetchTable.newBuilder().setSince(layout.version()).setPage(pages.wanted(layout.version()));
    }

    /** In several tries, so that the questions to dead nodes end soon after another has answered. */
    private String firstWithTable(long totalMillis) {
        long deadline = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(totalMillis);
        AtomicReference<String> advice = new AtomicReference<>("create one with `lhstore init`");
        return patiently(totalMillis, () -> {
                    long left = TimeUnit.NANOSECONDS.toMillis(deadline - System.nanoTime());
                    // A try is as long as all before it, in case the answer is only slow.
                    long wanted = Math.max(silenceMillis(), totalMillis - left);
                    return askWhoHasTable(Math.max(SHORTEST_PAUSE_MILLIS, Math.min(wanted, left)), advice);
                })
                .orElseThrow(() -> new UnavailableException(NO_CLUSTER + advice.get()));
    }

    /**
     * Empty if every node answers, and none has one.
     *
     * @param advice is replaced by what any node has against {@code init}
     */
    private Optional<String> askWhoHasTable(long millis, AtomicReference<String> advice) {
        CompletableFuture<List<String>> listed =
                driver.submit(engine -> CompletableFuture.completedFuture(engine.knownAddresses()));
        List<String> known = Driver.join(listed);
        // Of the driver's own kind, for which nobody waits once its engine is lost.
        CompletableFuture<Optional<String>> first = listed.newIncompleteFuture();
        List<CompletableFuture<Response>> asked = Stream.concat(
                        seeds().stream(), known.stream().limit(OTHERS_ASKED))
                .distinct()
                .map(seed -> inspect(seed, BRIEF, millis).thenApply(response -> {
                    if (response.getInfo().getTableVersion() > 0) {
                        first.complete(Optional.of(seed));
                    }
                    String objection = response.getInfo().getCondition().getAgainstInit();
                    if (!objection.isEmpty()) {
                        advice.set(objection);
                    }
                    return response;
                }))
                .toList();
        var unused = CompletableFuture.allOf(asked.toArray(CompletableFuture<?>[]::new))
                .whenComplete((done, failure) -> {
                    if (failure == null) {
                        first.complete(Optional.empty());
                    } else if (asked.stream().allMatch(CompletableFuture::isCompletedExceptionally)) {
                        first.completeExceptionally(Engine.cause(failure));
                    } else {
                        first.completeExceptionally(new UnavailableException(
                                Engine.cause(failure).getMessage() + "; and " + NO_CLUSTER + advice.get()));
                    }
                })
                // In case the stage above found no memory.
                .whenComplete((done, failure) -> {
                    if (failure != null) {
                        first.completeExceptionally(failure);
                    }
                });
        return Driver.join(first);
    }

    /** The node may have stopped since it answered, so another is soon asked, with more time for a large table. */
    private void update(Layout layout, String preferred) {
        TablePages pages = new TablePages();
        String address = preferred;
        Patience patience = new Patience(silenceMillis(), timeoutMillis(), timeoutMillis());
        while (true) {
            try {
                Request request = Request.newBuilder()
                        .setFetchTable(nextPage(layout, pages))
                        .build();
                Table table = pages.add(
                        Driver.join(ask(address, request, patience.millis())).getTable());
                if (table != null) {
                    layout.apply(table);
                    return;
                }
            } catch (UnavailableException e) {
                if (!patience.tryAgain()) {
                    throw e;
                }
                address = firstWithTable(patience.millis());
                pages = new TablePages();
            }
        }
    }

    /** Inspects every member. If one of them has a newer table, that one counts. */
    public Survey survey(Request.Inspect inspect) {
        Layout layout = layout();
        List<Member> members = Survey.members(layout);
        Set<String> down = members.stream()
                .filter(member -> member.getState() == Member.State.DOWN)
                .map(Member::getAddress)
                .collect(Collectors.toSet());
        Survey survey = new Survey(layout, inspect, inspect(addresses(members), inspect, down));
        NodeInfo newest = survey.infos().stream()
                .max(Comparator.comparingLong(NodeInfo::getTableVersion))
                .orElse(NodeInfo.getDefaultInstance());
        if (newest.getTableVersion() <= layout.version()) {
            return survey;
        }
        update(layout, newest.getMember().getAddress());
        // Groups in the newer table may be younger than the answers, so those that answered are asked again.
        Map<String, String> silent = survey.answers().failures();
        List<String> again = addresses(Survey.members(layout)).stream()
                .filter(address -> !silent.containsKey(address))
                .toList();
        Answers answers = inspect(again, inspect);
        answers.failures.putAll(silent);
        return new Survey(layout, inspect, answers);
    }

    /** Gives the late nodes that long to answer, or until the table calls them down. Their answers join the survey. */
    public Survey awaitLate(Survey survey, long millis) {
        if (millis <= 0) {
            return survey;
        }
        Map<String, CompletableFuture<Response>> asked = new LinkedHashMap<>();
        addresses(survey.late()).forEach(address -> asked.put(address, inspect(address, survey.asked(), millis)));
        while (addresses(survey.late()).stream()
                .map(asked::get)
                .anyMatch(answer -> answer != null && !answer.isDone())) {
            pause(LATE_POLL_MILLIS);
            update(survey.layout(), firstWithTable(timeoutMillis()));
        }
        asked.forEach((address, answer) -> {
            if (answer.isDone() && !answer.isCompletedExceptionally()) {
                survey.answers().infos().put(address, answer.join().getInfo());
                survey.answers().failures().remove(address);
            }
        });
        return survey;
    }

    public static List<String> addresses(List<Member> members) {
        return members.stream().map(Member::getAddress).toList();
    }

    /** Repeats the step until it no longer throws an {@link UnavailableException}, or the timeout has passed. */
    public <T> T patiently(Supplier<T> step) {
        return patiently(driver.timeoutMillis(), step);
    }

    /** The pauses grow with the wait, since a step may ask every node. */
    public <T> T patiently(long millis, Supplier<T> step) {
        long began = System.nanoTime();
        while (true) {
            try {
                return step.get();
            } catch (UnavailableException e) {
                long waited = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - began);
                if (waited >= millis) {
                    throw e;
                }
                pause(Math.min(millis - waited, Math.min(SHORTEST_PAUSE_MILLIS + waited / 16, LONGEST_PAUSE_MILLIS)));
            }
        }
    }

    /** Like every wait of a store, this one ignores interrupts and leaves them set. */
    public static void pause(long millis) {
        Threads.pause(millis);
    }
}
