package io.lhstore.protocol.rights;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.lhstore.protocol.CombinerQueues;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.Notices;
import io.lhstore.protocol.ReservedRows;
import io.lhstore.protocol.RowMarks;
import io.lhstore.protocol.request.ClientTag;
import io.lhstore.protocol.request.Operation;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.KeyName;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.SlowCall;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In requests, ROW stands for the row that is tried, KEY for its key, NOTICE for its notice, OWN for a key that may be
 * written, and PAGE for a page of the two.
 */
class RightsTest {
    private static final Rights RIGHTS =
            new Rights("ranker", List.of(copyFromUtf8("page:")), List.of(copyFromUtf8("score:")));
    private static final List<String> ALL = List.of("score:1", "page:1", "secret", "page", "");
    private static final List<String> READ = ALL.subList(0, 2);
    private static final List<String> WRITE = ALL.subList(0, 1);
    private static final List<String> NONE = List.of();

    private final RequestGuard requests = new RequestGuard(RIGHTS);
    private final AnswerGuard answers = new AnswerGuard(RIGHTS);

    @Test
    void aRowsMarksTakeTheRightToWriteThatRow() {
        assertThat(ALL)
                .filteredOn(row -> RIGHTS.mayWrite(RowMarks.deletion(Keys.encode(Keys.utf8(row), new byte[0]))))
                .isEqualTo(WRITE);
    }

    private record Case(List<String> passes, String request) {}

    private static Stream<Case> passFor(List<String> rows, String... requests) {
        return Stream.of(requests).map(request -> new Case(rows, request));
    }

    private static Stream<Case> scans(String kind) {
        return Stream.concat(
                passFor(READ, kind + " { prefix: KEY }", "key: OWN " + kind + " { filter { row_prefix: ROW } }"),
                passFor(NONE, "key: KEY " + kind + " {}", kind + " { prefix: NOTICE filter { row_prefix: ROW } }"));
    }

    private static Stream<Case> cases(Operation operation) {
        return switch (operation) {
            case GET -> passFor(READ, "key: KEY get {}", "key: NOTICE get {}");
            case RECHECK -> passFor(READ, "key: KEY recheck {}");
            case LIST_SPAN -> passFor(READ, "key: OWN scan { prefix: KEY backwards: true }");
            case SCAN -> scans("scan");
            case CHANGES -> scans("changes");
            case SCAN_IN_ORDER ->
                Stream.concat(
                        passFor(
                                READ,
                                "key: OWN scan { ordered { from: OWN } filter { row_prefix: ROW } }",
                                "key: OWN scan { ordered {} filter { from_row: ROW to_row: ROW } }"),
                        passFor(NONE, "key: KEY scan { ordered { from: KEY } filter { from_row: ROW } }"));
            case COUNT -> passFor(READ, "key: OWN scan { count {} filter { row_prefix: ROW } }");
            case TURN -> passFor(WRITE, "key: KEY turn {}", "key: KEY turn { release: true }");
            case RENEW_TURN -> passFor(WRITE, "key: KEY renew { turn: true }");
            case ASK_ROOM -> passFor(WRITE, "key: KEY ask_room {}");
            case PREWRITE ->
                passFor(
                        WRITE,
                        "key: KEY prewrite { primary: OWN }",
                        "key: OWN prewrite { primary: KEY }",
                        "key: NOTICE prewrite { primary: OWN }");
            case COMMIT -> passFor(WRITE, "key: KEY commit {}", "key: KEY commit { secondary: true }");
            case ROLLBACK -> passFor(WRITE, "key: KEY rollback {}");
            case CHECK -> passFor(WRITE, "key: KEY check {}");
            case RENEW -> passFor(WRITE, "key: KEY renew {}");
            case ASK_BACKLOG ->
                Stream.concat(
                        passFor(ALL, "key: KEY ask_backlog {}"), passFor(NONE, "key: KEY ask_backlog { list: true }"));
            case TIMESTAMPS -> passFor(ALL, "timestamps {}");
            case LIST_HOLDS -> passFor(ALL, "admin { hold {} }");
            case USE_FEED ->
                Stream.concat(
                        passFor(ALL, "admin { feed {} }"),
                        passFor(NONE, "admin { feed { read {} } }", "admin { feed { acknowledge {} } }"));
            case ENLIST -> passFor(ALL, "enlist { worker: 1 }");
            case TAKE_WORK -> passFor(ALL, "take_work {}");
            case CONFIRM_TABLE -> passFor(ALL, "fetch_table { confirmed: true }");
            case FETCH_TABLE -> passFor(ALL, "fetch_table {}");
            case INSPECT -> passFor(ALL, "inspect { locks: 9 }");
            case TELL_TIME -> passFor(ALL, "tell_time {}");
            case ASK_PERMITS -> passFor(ALL, "ask_permits {}");
            case PING -> passFor(ALL, "");
            case COORDINATE ->
                Stream.concat(
                        passFor(
                                READ,
                                "coordinate { read { keys { encoded: OWN } keys { row: ROW } } }",
                                "coordinate { read { keys { row: 'score:1' encoded: KEY } } }",
                                "coordinate { read { turns { row: ROW } } }",
                                "coordinate { renew { turns { row: ROW } } }",
                                "coordinate { release { turns { row: ROW } } }",
                                "coordinate { page { row: ROW row_prefix: 'score:' column_prefix: ':' } }",
                                "coordinate { page { from_row: ROW to_row: ROW rest { from: OWN } } }",
                                "coordinate { page { row_prefix: ROW resume: OWN } }"),
                        passFor(
                                WRITE,
                                "coordinate { outcome { primary { row: ROW } } }",
                                "coordinate { ask_room { key { row: ROW } } }"));
            case COORDINATE_COMMIT ->
                Stream.concat(
                        passFor(
                                WRITE,
                                "key: OWN coordinate { commit { writes { key { encoded: OWN } } writes { key { row: ROW } } } }"),
                        passFor(
                                READ,
                                "coordinate { commit { reads { key { row: ROW } } } }",
                                "coordinate { commit { read_turns { row: ROW } } }"));
            default -> Stream.empty();
        };
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "UNKNOWN")
    void eachOperationGoesOnOnlyForItsRows(Operation operation) {
        assertThat(cases(operation).findAny().isPresent())
                .as("an operation of clients needs a rule in RequestGuard, and a case here")
                .isEqualTo(operation.access() == Operation.Access.CLIENT);
        cases(operation).forEach(each -> {
            assertThat(Operation.of(request(each.request, ""))).isEqualTo(operation);
            assertThat(ALL)
                    .as(each.request)
                    .filteredOn(row -> requests.answer(request(each.request, row)) == null)
                    .isEqualTo(each.passes);
        });
    }

    @Test
    void onlyItsOwnReaderMovesAFeed() {
        Rights reader = new Rights("search", List.of(ByteString.EMPTY), List.of(copyFromUtf8("feed:search:")));
        RequestGuard guard = new RequestGuard(reader);
        for (String feed : List.of("search", "search2")) {
            assertThat(guard.answer(request("admin { feed { name: ROW read {} } }", feed)))
                    .isNull();
            assertThat(guard.answer(request("admin { feed { name: ROW acknowledge {} } }", feed)) == null)
                    .isEqualTo(feed.equals("search"));
        }
    }

    @Test
    void anImportedAdditionNeedsTheRightToWhatItAddsTo() {
        Rights adder = new Rights("adder", List.of(), List.of(copyFromUtf8("a"), copyFromUtf8("combiner:c:")));
        RequestGuard guard = new RequestGuard(adder);
        ByteString queue = Keys.encode(CombinerQueues.row("c", 0), new byte[CombinerQueues.COLUMN_BYTES]);
        for (byte row : new byte[] {'a', 'b'}) {
            byte[] record = CombinerQueues.parked(new byte[] {0, 1, row, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1});
            Request.Builder lock = Request.newBuilder()
                    .setKey(queue)
                    .setPrewrite(Request.Prewrite.newBuilder()
                            .setPrimary(queue)
                            .setValue(copyFromUtf8("\0").concat(ByteString.copyFrom(record))));

            assertThat(guard.answer(lock.build()) == null).isEqualTo(row == 'a');
        }
    }

    @Test
    void aThinWorkerMayFindItsNodesAndSurveyTheBacklog() {
        assertThat(requests.answer(request("coordinate { nodes { crew {} } }", "")))
                .isNull();
        assertThat(requests.answer(request("coordinate { survey { image: 1 count: 1 } }", "")))
                .isNull();
    }

    @Test
    void onlyAnAdministratorAcknowledgesTheFeedOfAContinuousBackup() {
        assertThat(Stream.of("'backup:34' acknowledge", "'backup:34' read", "'backup:mine' acknowledge"))
                .map(order -> Operation.of(request("admin { feed { name: " + order + " {} } }", ""))
                        .access())
                .containsExactly(Operation.Access.ADMIN, Operation.Access.CLIENT, Operation.Access.CLIENT);
    }

    @Test
    void anOperationWithoutARuleIsClosed() {
        assertThat(requests.answer(request("key: OWN load {}", "")).getCode()).isEqualTo(Response.Code.FORBIDDEN);
    }

    @Test
    void everyFieldThatCouldNameARowHasBeenConsidered() {
        assertThat(fieldsWithKeys(Request.getDescriptor()).distinct())
                .as("see that RequestGuard checks a new one, and then add it here")
                .containsExactlyInAnyOrder("""
                        Request.key Request.client Scan.prefix ScanFilter.row_prefix ScanFilter.column_prefix
                        Prewrite.primary Prewrite.value TakeWork.rows Load.page Read.keys Read.turns Page.row
                        Page.column_prefix Page.row_prefix Page.resume Write.key Write.value Outcome.primary
                        Release.turns Renew.turns AskRoom.key Scan.end Recheck.end Page.from_column Page.to_column
                        Seen.key Seen.to_column Commit.read_turns Prewrite.rows Commit.rows Prewrite.footprint
                        Read.written_rows ScanFilter.from_row ScanFilter.to_row ScanFilter.column_prefixes Ordered.from
                        Page.from_row Page.to_row Page.column_prefixes ScanPart.from
                        """.split("\\s+"));
    }

    private static Stream<String> fieldsWithKeys(Descriptor type) {
        return type.getFields().stream().flatMap(field -> {
            Descriptor inner = field.getType() == FieldDescriptor.Type.MESSAGE ? field.getMessageType() : null;
            if (field.getType() == FieldDescriptor.Type.BYTES
                    || KeyName.getDescriptor().equals(inner)) {
                return Stream.of(type.getName() + "." + field.getName());
            }
            return inner == null || inner.equals(AdminRequest.getDescriptor()) ? Stream.empty() : fieldsWithKeys(inner);
        });
    }

    @Test
    void onlyItsOwnStandInsAreOpenToAClient() {
        Request.Builder commit = request("commit {}", "").toBuilder();

        assertThat(requests.answer(
                        commit.setKey(ReservedRows.standIn(7, "ranker")).build()))
                .isNull();
        for (ByteString other :
                List.of(ReservedRows.standIn(7, "crawler"), ReservedRows.standIn(7), ReservedRows.RESTORE_MARK)) {
            assertThat(requests.answer(commit.setKey(other).build())).isNotNull();
        }
    }

    @Test
    void aKeyThatIsCutOffAnywhereIsRefusedWithoutAnException() {
        for (ByteString whole :
                List.of(key("secret"), Notices.trigger("o", key("secret"), 7), ReservedRows.standIn(7, "other"))) {
            for (int length = 0; length <= whole.size(); length++) {
                assertThat(RIGHTS.mayRead(whole.substring(0, length))).isFalse();
            }
        }
    }

    @Test
    void aReaderIsToldThatItHasATurnAndKeepsNobodyWaiting() {
        assertThat(requests.answer(request("key: KEY turn {}", "page:1")).getCode())
                .isEqualTo(Response.Code.OK);
        for (String step : List.of("read { turns", "renew { turns", "release { turns", "commit { read_turns")) {
            String turns = "coordinate { " + step + ": [{ encoded: OWN } %s] } }";
            assertThat(requests.confined(request(turns.formatted(", { row: ROW }"), "page:1"))
                            .getCoordinate())
                    .isEqualTo(request(turns.formatted(""), "").getCoordinate());
        }
    }

    @Test
    void theCertificateGoesBeforeWhatTheClientSaysOfItself() {
        Request asked = request("take_work { rows: '' }", "").toBuilder()
                .setClient(new ClientTag("crawler", "w1", true).pack())
                .build();

        assertThat(ClientTag.unpack(requests.confined(asked).getClient()))
                .isEqualTo(new ClientTag("ranker", "w1", true));
        assertThat(requests.confined(asked).getTakeWork().getRowsList()).isEqualTo(RIGHTS.write());
        assertThat(ClientTag.unpack(requests.confined(request("key: OWN get {}", ""))
                                .getClient())
                        .name())
                .isEqualTo("ranker");
    }

    @Test
    void aSlowReadKeepsItsValue() {
        Response.Builder slow = Response.newBuilder().setValue(copyFromUtf8("value"));
        slow.addSlowCallsBuilder().setKey(key("score:1"));

        assertThat(answers.shown(slow.build()).getValue()).isEqualTo(slow.getValue());
    }

    @Test
    void noFieldOfAnAnswerShowsAnotherRow() {
        // These have only what an allowed request asked for, and the names that operators give.
        Set<String> harmless = Set.of("value", "entries", "coordinated", "reason", "holds", "feeds");
        for (FieldDescriptor field : Response.getDescriptor().getFields()) {
            for (ByteString secret :
                    List.of(copyFromUtf8("a row with a secret"), key("secret"), Notices.notice("o", key("secret")))) {
                Response.Builder full = Response.newBuilder();
                if (!harmless.contains(field.getName())) {
                    fill(full, field, secret, 0);
                }
                assertThat(answers.shown(full.build()).toString()).doesNotContain("secret");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "backlog { observers { examples { notice: OWN message: 'conflict on (secret, count)' } } }",
                "table { jobs { failure: 'conflict on (secret, count)' trouble: 'the key (secret, count)' } }",
                "table { jobs { continuous { url: 's3://secret' } progress { points { trouble: 's3://secret is full' } } } }",
                "table { jobs { restore { url: 's3://secret' standby { source { tls: '/secret' } } } } }"
            })
    void noExceptionsTextAndNoBackupsPlaceIsShown(String text) throws TextFormat.ParseException {
        Response answer =
                TextFormat.parse(text.replace("OWN", quoted(Notices.notice("o", key("score:1")))), Response.class);

        assertThat(answers.shown(answer).toString()).doesNotContain("secret").contains("(hidden)");
    }

    @Test
    void onlyTheSlowRequestsOfReadableRowsAreShown() {
        List<SlowCall> calls = Stream.of("page:1", "secret")
                .map(row -> SlowCall.newBuilder()
                        .setKey(key(row))
                        .setCause("locked by ranker")
                        .build())
                .toList();
        Response.Builder listed = Response.newBuilder();
        listed.getInfoBuilder().getActivityBuilder().addAllSlowCalls(calls);

        assertThat(answers.shown(listed.build()).getInfo().getActivity().getSlowCallsList())
                .containsExactly(calls.get(0));
        assertThat(answers.shown(Response.newBuilder().addAllSlowCalls(calls).build())
                        .getSlowCallsList())
                .containsExactly(calls.get(0));
    }

    @Test
    void aSlowAnswerIsOtherwiseShownAsAQuickOneIs() {
        for (FieldDescriptor field : Response.getDescriptor().getFields()) {
            Response.Builder answer = Response.newBuilder();
            fill(answer, field, key("page:1"), 0);
            Response quick = answers.shown(answer.clearSlowCalls().build());

            answer.addSlowCallsBuilder().setKey(key("page:1"));

            assertThat(answers.shown(answer.build()).toBuilder()
                            .clearSlowCalls()
                            .build())
                    .as(field.getName())
                    .isEqualTo(quick);
        }
    }

    private static void fill(Message.Builder message, FieldDescriptor field, ByteString bytes, int depth) {
        Object value = switch (field.getJavaType()) {
            case BYTE_STRING -> field.getName().matches("packed_placements|column_prefix") ? null : bytes;
            case STRING -> "the row \"page:1\" and the row \"secret\"";
            case MESSAGE -> {
                Message.Builder inner = message.newBuilderForField(field);
                if (depth < 8) {
                    field.getMessageType().getFields().forEach(each -> fill(inner, each, bytes, depth + 1));
                }
                yield inner.build();
            }
            default -> null;
        };
        if (value != null && field.isRepeated()) {
            message.addRepeatedField(field, value);
        } else if (value != null) {
            message.setField(field, value);
        }
    }

    @Test
    void aPageThatEndsAtAHiddenRowGoesOnPastItAndMissesNoRowWithTheSameHash() {
        List<String> rows = List.of(
                "a", "page:", "aaaaaa", "page:1", "secret", "score:", "zzzzzz", "qqqqqqq", "score:1", "score:long");
        List<ByteString> keys = Stream.concat(
                        rows.stream().map(RightsTest::key), Stream.of(Notices.notice("o", key("score:long"))))
                .map(key -> Keys.startOf(42).concat(key.substring(Keys.POSITION_BYTES)))
                .toList();
        for (ByteString end : keys) {
            ByteString resume =
                    answers.shown(Response.newBuilder().setResume(end).build()).getResume();

            assertThat(Keys.ORDER.compare(resume, end)).isNotNegative();
            assertThat(keys)
                    .filteredOn(RIGHTS::mayRead)
                    .noneMatch(key -> Keys.ORDER.compare(key, end) >= 0 && Keys.ORDER.compare(key, resume) < 0);
        }
    }

    @Test
    void aPageThatEndsInAHiddenRowWhoseNameBeginsAPrefixGoesOnPastThatRow() {
        ByteString end = Keys.encode("page".getBytes(ISO_8859_1), "from:".getBytes(ISO_8859_1));
        ByteString resume =
                answers.shown(Response.newBuilder().setResume(end).build()).getResume();
        assertThat(Keys.ORDER.compare(resume, end)).isPositive();
    }

    @Test
    void aNameCanAddNothingToASubjectOrAPath() {
        for (String name : List.of("", "a,OU=write:", "../a", "a\nb", "a".repeat(65))) {
            assertThatIllegalArgumentException().isThrownBy(() -> new Rights(name, List.of(), List.of()));
        }
    }

    private static ByteString key(String row) {
        return Keys.encode(row.getBytes(ISO_8859_1), ":".getBytes(ISO_8859_1));
    }

    private static Request request(String text, String row) {
        try {
            return TextFormat.parse(
                    text.replace("ROW", "'" + row + "'")
                            .replace("KEY", quoted(key(row)))
                            .replace("NOTICE", quoted(Notices.notice("o", key(row))))
                            .replace("OWN", quoted(key("score:own"))),
                    Request.class);
        } catch (TextFormat.ParseException e) {
            throw new IllegalArgumentException(text, e);
        }
    }

    private static String quoted(ByteString bytes) {
        return "'" + TextFormat.escapeBytes(bytes) + "'";
    }
}
