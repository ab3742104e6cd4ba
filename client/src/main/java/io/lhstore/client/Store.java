package io.lhstore.client;

import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.survey.Cluster;
import io.lhstore.client.driver.BlockingTransaction;
import io.lhstore.client.driver.ClusterObservers;
import io.lhstore.client.driver.DetachedCommit;
import io.lhstore.client.driver.Lanes;
import io.lhstore.client.engine.Engine;
import io.lhstore.client.engine.calls.Options;
import io.lhstore.client.feed.Feed;
import io.lhstore.client.process.AsyncCalls;
import io.lhstore.client.process.ThisProgram;
import io.lhstore.client.process.Threads;
import io.lhstore.protocol.RowSpan;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.transport.Address;
import io.lhstore.transport.Tls;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster, with its own image of the file. It is thread-safe, and batches better the more threads
 * share it. Calls block until their deadline at most, or half a second more to learn the outcome of a commit. They are
 * cheap on virtual threads. An interrupt does not cut a call short, and stays set.
 *
 * <pre>{@code
 * try (Store store = Store.connect("127.0.0.1:7400")) {
 *     store.transact(tx -> {
 *         tx.put(Key.of(url, "page"), body);
 *         return null;
 *     });
 * }
 * }</pre>
 */
public final class Store implements AutoCloseable {
    static {
        // Netty would add a listener to the JVM's flight recorder, which keeps this class loader for good. The packaged
        // client has this name relocated with Netty, so it does not reach an application's own.
        System.getProperties().putIfAbsent("io.netty.jfr.enabled", "false");
    }

    private final Lanes lanes;
    private final @Nullable Executor executor;
    private final AsyncCalls async;

    /** In its certificate, or empty. */
    private final String name;

    private Store(Lanes lanes, @Nullable Executor executor, AsyncCalls async, String name) {
        this.name = name;
        this.async = async;
        this.lanes = lanes;
        this.executor = executor;
    }

    /**
     * A store with the default settings. Connections are made when they are first needed.
     *
     * @param addresses one or more nodes as {@code HOST:PORT}, with commas between them; it finds the others itself
     */
    public static Store connect(String addresses) {
        return builder().addresses(addresses).connect();
    }

    public static Builder builder() {
        return new Builder();
    }

    /**
     * Runs the function in a transaction and commits it. After a conflict it runs the function again on a new snapshot,
     * until the timeout has passed, so the function should have no other effects. It is never rerun if it may have
     * committed. If the function throws, nothing is written. If it commits or rolls back by itself, that stands.
     * If it catches its own commit's failure and does not roll back, that failure counts as thrown.
     *
     * @return what the function returned in the run that committed
     */
    public <T extends @Nullable Object> T transact(Function<? super Transaction, ? extends T> function) {
        return transact(Isolation.SNAPSHOT, function);
    }

    /** As {@link #transact(Function)}, which has {@link Isolation#SNAPSHOT}. */
    public <T extends @Nullable Object> T transact(
            Isolation isolation, Function<? super Transaction, ? extends T> function) {
        return BlockingTransaction.transact(lanes.next(), Objects.requireNonNull(isolation), function);
    }

    /** Runs {@link #transact} on the store's {@linkplain Builder#executor executor}. */
    public <T extends @Nullable Object> CompletableFuture<T> transactAsync(
            Function<? super Transaction, ? extends T> function) {
        return transactAsync(Isolation.SNAPSHOT, function);
    }

    public <T extends @Nullable Object> CompletableFuture<T> transactAsync(
            Isolation isolation, Function<? super Transaction, ? extends T> function) {
        Supplier<T> call = () -> transact(isolation, function);
        return async.start(() -> executor == null
                ? Threads.supply(call, lanes.first().timeoutMillis())
                : AsyncCalls.supply(call, executor));
    }

    /** A transaction on the newest snapshot, for a caller that commits it and handles conflicts itself. */
    public Transaction begin() {
        return begin(Isolation.SNAPSHOT);
    }

    public Transaction begin(Isolation isolation) {
        return BlockingTransaction.begin(lanes.next(), Objects.requireNonNull(isolation));
    }

    /**
     * For gateways: commits writes that were worked out from a snapshot which need not be open, or of this process. The same
     * snapshot and writes take effect at most once, through any stores with the same certificate's name, or with none.
     *
     * @param writes an empty value is a deletion
     * @param reads what must be unchanged since the snapshot, beside the written keys
     * @return the commit timestamp, or nothing if another such call has committed them
     * @throws ConflictException only if no such call has committed them, or ever will
     */
    public OptionalLong commitOnce(Cursor snapshot, Map<Key, Optional<byte[]>> writes, List<RowSpan> reads) {
        return new DetachedCommit(lanes.next(), name, snapshot, writes, reads).run();
    }

    /** The newest snapshot: it holds every commit that was acknowledged before this call. */
    public Snapshot snapshot() {
        return BlockingTransaction.snapshot(lanes.next());
    }

    /**
     * An earlier snapshot.
     *
     * @throws IllegalArgumentException if the timestamp is in the future
     */
    public Snapshot snapshotAt(long timestamp) {
        return BlockingTransaction.at(lanes.next(), timestamp);
    }

    /**
     * Settles a commit whose outcome was unknown. If it has not committed by now, it never will.
     *
     * @param handle from {@link CommitUnknownException#handle}
     * @throws SnapshotTooOldException if it began over 15 minutes before the retention time, and its record has been cleaned up
     */
    public Outcome outcome(String handle) {
        return lanes.next().awaitInTime(engine -> engine.outcome(handle));
    }

    /** A timestamp above all that the cluster had issued before this call. */
    public long timestamp() {
        return lanes.next().awaitInTime(Engine::timestamp);
    }

    /** {@link #timestamp}, without blocking. Dependent stages run on a network thread, and must not block. */
    public CompletableFuture<Long> timestampAsync() {
        return async.start(() -> lanes.next().submit(Engine::timestamp));
    }

    /** Also works once the store is closed. */
    public Statistics statistics() {
        return lanes.statistics();
    }

    /**
     * The table that has this name now. It asks a node, so keep the answer. {@code admin().tables()} creates tables.
     *
     * @throws RefusedException if there is none
     */
    public Table table(String name) {
        return admin().tables().get(name);
    }

    /** Functions that run after keys change. */
    public Observers observers() {
        return new ClusterObservers(lanes, executor);
    }

    /** A reader of the changes that the cluster keeps under that name. {@code admin().feeds()} creates them. */
    public Feed feed(String name) {
        return new Feed(lanes.next(), name);
    }

    /** Administration, over this store's connections. */
    public Admin admin() {
        return new Admin(lanes.first());
    }

    /**
     * Fails the calls in progress, except commits that are being decided, and waits until their locks are cleared. The
     * library's threads end with the last store.
     */
    @Override
    public void close() {
        lanes.close();
    }

    /** The settings of a store. */
    public static final class Builder {
        private List<Address> addresses = Address.parseList("127.0.0.1:7400");
        private long timeoutMillis = Options.DEFAULT.timeoutMillis();
        private boolean hints = Options.DEFAULT.hints();
        private boolean frozenImage = Options.DEFAULT.frozenImage();
        private boolean turns = Options.DEFAULT.turns();
        private Options.Path path = Options.DEFAULT.path();
        private int maxTransactions = Options.DEFAULT.maxTransactions();
        private Options.@Nullable SlowListener onSlow;
        private ClientTag client = ThisProgram.TAG;
        private @Nullable Tls tls;
        private @Nullable String link = System.getenv("LHSTORE_LINK");
        private @Nullable Executor executor;
        private LongSupplier patience = Lanes.PATIENT;

        private Builder() {}

        /** As for {@link Store#connect}. The default is {@code 127.0.0.1:7400}. */
        public Builder addresses(String addresses) {
            this.addresses = Address.parseList(addresses);
            return this;
        }

        /** The deadline of each call, and how long {@link Store#transact} keeps rerunning. The default is 30 s. */
        public Builder timeout(Duration timeout) {
            if (timeout.compareTo(Duration.ofMillis(1)) < 0 || timeout.compareTo(Duration.ofDays(365)) > 0) {
                throw new IllegalArgumentException("the timeout must be between a millisecond and a year");
            }
            this.timeoutMillis = timeout.toMillis();
            return this;
        }

        /**
         * For gateways, whose requests make several calls under one deadline. Each call asks, on its caller's thread, for the
         * milliseconds that are left, and takes no longer. If that throws, the call does not begin.
         */
        public Builder patience(LongSupplier millisLeft) {
            patience = () -> Math.min(millisLeft.getAsLong(), Lanes.PATIENT.getAsLong());
            return this;
        }

        /**
         * Names this program in {@code top}, {@code locks} and others' errors. The stores of one name have one share of a busy
         * node together. The default is the name of the main class or jar. A certificate's name goes before both.
         *
         * @param name up to 64 bytes of text, with no control characters
         */
        public Builder name(String name) {
            client = client.withName(ClientTag.requireName(name));
            return this;
        }

        /** The default is {@link Priority#NORMAL}. */
        public Builder priority(Priority priority) {
            client = client.withBatch(Objects.requireNonNull(priority, "priority") == Priority.BATCH);
            return this;
        }

        /**
         * Tells the listener of each transaction that has taken so long or longer, once it has ended in any way. It runs on
         * another thread, perhaps on several at once. While a thousand of its calls have not returned, it is told no more.
         */
        public Builder onSlow(Duration threshold, Consumer<? super SlowTransaction> listener) {
            if (threshold.isNegative() || threshold.compareTo(Duration.ofDays(365)) > 0) {
                throw new IllegalArgumentException("the threshold must be between zero and a year");
            }
            onSlow = new Options.SlowListener(
                    threshold.toMillis(),
                    Instant::now,
                    Threads.aside(Objects.requireNonNull(listener, "listener"), 1000));
            return this;
        }

        /** Uses mutual TLS, with the client or admin folder that {@code lhstore certs} made. */
        public Builder tls(Path folder) {
            this.tls = Tls.load(folder);
            return this;
        }

        /**
         * Sends through this machine's {@code lhstore link} at {@code HOST:PORT}, and directly while that is away. The
         * default is the variable {@code LHSTORE_LINK}. An empty address stands for none.
         */
        public Builder link(String address) {
            var unused = agentAt(address);
            this.link = address;
            return this;
        }

        private static @Nullable Address agentAt(@Nullable String address) {
            try {
                return address == null || address.isBlank() ? null : Address.parse(address);
            } catch (IllegalArgumentException e) {
                throw new IllegalArgumentException("the link agent (LHSTORE_LINK): " + e.getMessage(), e);
            }
        }

        /**
         * How many calls of {@link Store#transact} may be in progress. The default is 4,096. More wait their turn, but
         * with 200,000 waiting, further asynchronous calls fail.
         */
        public Builder maxTransactions(int maxTransactions) {
            if (maxTransactions < 1) {
                throw new IllegalArgumentException("maxTransactions must be at least 1");
            }
            this.maxTransactions = maxTransactions;
            return this;
        }

        /**
         * Runs {@link Store#transactAsync} and observers' functions. Without one, the former has virtual threads, or
         * before Java 21 up to 4,096 shared ones, and each run of an observer has a platform thread. The time that a call
         * spends in this executor's queue does not count against its timeout.
         */
        public Builder executor(Executor executor) {
            this.executor = executor;
            return this;
        }

        /** For experiments: without hints, the image grows only by the LH* paper's adjustment after a forward. */
        public Builder hints(boolean hints) {
            this.hints = hints;
            return this;
        }

        /** For experiments: the image stays as the first answer gives it, or at one bucket without hints. */
        public Builder frozenImage(boolean frozenImage) {
            this.frozenImage = frozenImage;
            return this;
        }

        /** For experiments: without turns, a transaction backs off at random after a conflict. */
        public Builder turns(boolean turns) {
            this.turns = turns;
            return this;
        }

        /** For experiments: whether a node coordinates every transaction that it can, or none, whatever the rule says. */
        public Builder coordinated(boolean coordinated) {
            this.path = coordinated ? Options.Path.COORDINATED : Options.Path.DIRECT;
            return this;
        }

        public Store connect() {
            return connect(tls, agentAt(link));
        }

        /**
         * For gateways: a store with only the rights that its certificate and this one have in common, until either is
         * revoked. The caller must have made sure that its own client holds this one. It asks a node, and uses no link agent.
         */
        public Store connectFor(X509Certificate client) {
            if (tls == null) {
                throw new IllegalStateException("without TLS, a store has no certificate to act for another");
            }
            Store store = connect(tls.onBehalfOf(client), null);
            try {
                // An older node would ignore for whom it acts.
                if (new Cluster(store.lanes.first()).layout().featureLevel() < FeatureLevel.ON_BEHALF) {
                    throw new RefusedException(FeatureLevel.advice(FeatureLevel.ON_BEHALF));
                }
                return store;
            } catch (RuntimeException e) {
                store.close();
                throw e;
            }
        }

        private Store connect(@Nullable Tls identity, @Nullable Address agent) {
            Optional<String> certified =
                    Optional.ofNullable(identity).flatMap(Tls::rights).map(Rights::name);
            ClientTag named = certified.map(client::withName).orElse(client);
            Options options =
                    new Options(timeoutMillis, hints, frozenImage, turns, maxTransactions, path, named, onSlow);
            return new Store(
                    new Lanes(addresses, 0, identity, agent, options, patience),
                    executor,
                    new AsyncCalls(maxTransactions),
                    certified.orElse(""));
        }
    }
}
