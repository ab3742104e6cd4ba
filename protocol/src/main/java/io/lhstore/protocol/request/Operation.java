package io.lhstore.protocol.request;

import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.table.FeatureLevel;
import io.lhstore.protocol.table.FeedStates;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.RequestOrBuilder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The table of all that a request can ask for, which nodes and clients share. A new operation takes a field in the
 * schema, a line here, and a case in the service of its target.
 */
public enum Operation {
    GET(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::keyed),
    SCAN(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::scan),
    LIST_SPAN(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::listSpan),
    SCAN_IN_ORDER(Target.BUCKET, Stage.READ, Access.CLIENT, TableIds.LEVEL, ScanChecks::inOrder),
    COUNT(Target.BUCKET, Stage.READ, Access.CLIENT, TableIds.LEVEL, ScanChecks::count),
    RECHECK(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::recheck),
    CHANGES(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::changes),
    LIST_DOUBTS(Target.BUCKET, Stage.READ, Access.ADMIN, Validation::changes),
    TURN(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::keyed),
    ASK_ROOM(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::askRoom),
    PREWRITE(Target.BUCKET, Stage.LOCK, Access.CLIENT, Validation::prewrite),
    LOAD(Target.BUCKET, Stage.LOCK, Access.ADMIN, Validation::load),
    COMMIT(Target.BUCKET, Stage.FINISH, Access.CLIENT, Validation::commit),
    ROLLBACK(Target.BUCKET, Stage.FINISH, Access.CLIENT, Validation::keyed),
    CHECK(Target.BUCKET, Stage.OTHER, Access.CLIENT, Validation::keyed),
    RENEW(Target.BUCKET, Stage.OTHER, Access.CLIENT, Validation::keyed),
    RENEW_TURN(Target.BUCKET, Stage.OTHER, Access.CLIENT, Validation::keyed),
    ASK_BACKLOG(Target.BUCKET, Stage.READ, Access.CLIENT, Validation::askBacklog),

    TIMESTAMPS(Target.ORACLE, Stage.OTHER, Access.CLIENT, Validation::timestamps),
    TELL_TIME(Target.ORACLE, Stage.OTHER, Access.CLIENT, Validation::tellTime),
    ADVANCE_ORACLE(Target.ORACLE, Stage.OTHER, Access.ADMIN, Validation::advanceOracle),

    DRAIN(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::none),
    HOLD(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::hold),
    HOLD_DELETIONS(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::hold),
    LIST_HOLDS(Target.CONTROL, Stage.OTHER, Access.CLIENT, Validation::none),
    DEFINE_FEED(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::feed),
    USE_FEED(Target.CONTROL, Stage.OTHER, Access.CLIENT, Validation::feed),
    DEFINE_TABLE(Target.CONTROL, Stage.OTHER, Access.ADMIN, TableIds.LEVEL, Validation::table),
    SETTLE_DOUBTS(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::none),
    UNDRAIN(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::none),
    DEFINE_OBSERVER(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::defineObserver),
    DROP_OBSERVER(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::none),
    ENLIST(Target.CONTROL, Stage.READ, Access.CLIENT, Validation::enlist),
    REMOVE(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::none),

    JOB(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::job),
    STANDBY(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::job),
    CONTINUOUS_BACKUP(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::job),
    CONFIGURE(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::configure),
    /** The same with the number of replicas, settings or certificates. */
    RECONFIGURE(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::configure),
    USE_ZSTD(Target.CONTROL, Stage.OTHER, Access.ADMIN, FeatureLevel.ZSTD, Validation::configure),
    CONFIRM_TABLE(Target.CONTROL, Stage.OTHER, Access.CLIENT, Validation::fetchTable),
    REGISTER(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::fromNodesOnly),
    CLAIM(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::fromNodesOnly),
    /** Its answer confirms all that went before it on the connection. */
    PING(Target.NODE, Stage.FINISH, Access.CLIENT, Validation::none),
    FETCH_TABLE(Target.NODE, Stage.OTHER, Access.CLIENT, Validation::fetchTable),
    ASK_PERMITS(Target.NODE, Stage.OTHER, Access.CLIENT, Validation::none),
    INSPECT(Target.NODE, Stage.OTHER, Access.CLIENT, Validation::none),
    FIND_TO_ABORT(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::none),
    TAKE_WORK(Target.NODE, Stage.OTHER, Access.CLIENT, Validation::takeWork),
    COORDINATE(Target.NODE, Stage.READ, Access.CLIENT, CoordinateChecks::problem),
    COORDINATE_COMMIT(Target.NODE, Stage.FINISH, Access.CLIENT, CoordinateChecks::problem),
    INIT(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::none),
    ERRAND(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::none),
    // These must never need a newer level, since a cluster that has lost a majority can't finish an upgrade.
    RECOVER(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::recover),
    REBUILD_CONTROL(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::rebuildControl),
    RECOVERY_REPORT(Target.CONTROL, Stage.OTHER, Access.ADMIN, Validation::fromNodesOnly),
    ADOPT(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::none),
    TRUST(Target.NODE, Stage.OTHER, Access.ADMIN, Validation::none),

    /** From a newer release. */
    UNKNOWN(Target.NODE, Stage.OTHER, Access.CLIENT, Validation::none);

    /** Who serves it. */
    public enum Target {
        /** The leader of the key's bucket. */
        BUCKET,
        /** The oracle's leader. */
        ORACLE,
        /** The control group's leader. */
        CONTROL,
        /** The node that a client asks. It is never forwarded. */
        NODE
    }

    /** Its part in a transaction. An overloaded node sheds reads first, then locks, and the rest last. */
    public enum Stage {
        /** May wait for a lock. */
        READ,
        LOCK,
        /** Ends a transaction, so a client that closes waits for it. */
        FINISH,
        OTHER
    }

    /** The certificate that it takes, under TLS. */
    public enum Access {
        CLIENT,
        ADMIN
    }

    private final Target target;
    private final Stage stage;
    private final Access access;
    private final int featureLevel;

    @SuppressWarnings("ImmutableEnumChecker") // Static methods only.
    private final Function<RequestOrBuilder, @Nullable String> validation;

    Operation(Target target, Stage stage, Access access, Function<RequestOrBuilder, @Nullable String> validation) {
        this(target, stage, access, FeatureLevel.OLDEST, validation);
    }

    Operation(
            Target target,
            Stage stage,
            Access access,
            int featureLevel,
            Function<RequestOrBuilder, @Nullable String> validation) {
        this.target = target;
        this.stage = stage;
        this.access = access;
        this.featureLevel = featureLevel;
        this.validation = validation;
    }

    public static Operation of(RequestOrBuilder request) {
        return switch (request.getOperationCase()) {
            case GET -> GET;
            case SCAN -> of(request.getScan());
            case RECHECK -> RECHECK;
            case CHANGES -> request.getChanges().getDoubts() ? LIST_DOUBTS : CHANGES;
            case PREWRITE -> PREWRITE;
            case COMMIT -> COMMIT;
            case ROLLBACK -> ROLLBACK;
            case CHECK -> CHECK;
            case RENEW -> request.getRenew().getTurn() ? RENEW_TURN : RENEW;
            case TURN -> TURN;
            case ASK_ROOM -> ASK_ROOM;
            case TIMESTAMPS -> TIMESTAMPS;
            case TELL_TIME -> TELL_TIME;
            case FETCH_TABLE ->
                request.getFetchTable().getRegisters() != 0
                        ? REGISTER
                        : request.getFetchTable().getConfirmed() ? CONFIRM_TABLE : FETCH_TABLE;
            case INSPECT -> request.getInspect().getLocksOf() == 0 ? INSPECT : FIND_TO_ABORT;
            case ASK_PERMITS -> ASK_PERMITS;
            case TAKE_WORK -> TAKE_WORK;
            case ENLIST -> ENLIST;
            case ASK_BACKLOG -> ASK_BACKLOG;
            case LOAD -> LOAD;
            case COORDINATE -> request.getCoordinate().hasCommit() ? COORDINATE_COMMIT : COORDINATE;
            case ADMIN -> of(request.getAdmin());
            case OPERATION_NOT_SET -> request.getUnknownFields().isEmpty() ? PING : UNKNOWN;
        };
    }

    private static Operation of(Request.Scan scan) {
        if (scan.hasOrdered() || scan.hasCount()) {
            return scan.hasOrdered() ? SCAN_IN_ORDER : COUNT;
        }
        return scan.getEnd().isEmpty() && !scan.getBackwards() ? SCAN : LIST_SPAN;
    }

    private static Operation of(AdminRequest admin) {
        return switch (admin.getActionCase()) {
            case INIT -> INIT;
            case DRAIN -> DRAIN;
            case UNDRAIN -> UNDRAIN;
            case REMOVE -> REMOVE;
            case CONFIGURE ->
                admin.getConfigure().getZstd()
                        ? USE_ZSTD
                        : LiveChanges.areIn(admin.getConfigure()) ? RECONFIGURE : CONFIGURE;
            case TRUST -> TRUST;
            case ADOPT -> ADOPT;
            case DEFINE_OBSERVER -> DEFINE_OBSERVER;
            case DROP_OBSERVER -> DROP_OBSERVER;
            case RECOVER -> RECOVER;
            case SETTLE_DOUBTS -> SETTLE_DOUBTS;
            case REBUILD_CONTROL -> REBUILD_CONTROL;
            case CLAIM -> CLAIM;
            case RECOVERY_REPORT -> RECOVERY_REPORT;
            case ADVANCE_ORACLE -> ADVANCE_ORACLE;
            case HOLD ->
                admin.getHold().getName().isEmpty()
                        ? LIST_HOLDS
                        : admin.getHold().getDeletionsOnly() ? HOLD_DELETIONS : HOLD;
            case ERRAND -> ERRAND;
            case TABLE -> DEFINE_TABLE;
            case JOB ->
                admin.getJob().getSubmit().getRestore().hasStandby()
                        ? STANDBY
                        : admin.getJob().getSubmit().hasContinuous() ? CONTINUOUS_BACKUP : JOB;
            case FEED ->
                FeedStates.defines(admin.getFeed()) || FeedStates.movesJobsFeed(admin.getFeed())
                        ? DEFINE_FEED
                        : USE_FEED;
            case ACTION_NOT_SET -> UNKNOWN;
        };
    }

    public Target target() {
        return target;
    }

    public Stage stage() {
        return stage;
    }

    public Access access() {
        return access;
    }

    /** The {@link FeatureLevel} from which a cluster takes it. */
    public int featureLevel() {
        return featureLevel;
    }

    /** What is wrong with a client's request for this operation, or null. */
    public @Nullable String problem(RequestOrBuilder request) {
        return ClientTag.isTooLong(request.getClient())
                ? "the client's name or host is too long"
                : validation.apply(request);
    }
}
