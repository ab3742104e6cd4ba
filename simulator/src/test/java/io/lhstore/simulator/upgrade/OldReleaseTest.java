package io.lhstore.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.Groups;
import io.lhstore.protocol.Keys;
import io.lhstore.protocol.table.Generations;
import io.lhstore.protocol.table.Lineages;
import io.lhstore.protocol.wire.AdminRequest;
import io.lhstore.protocol.wire.AskBacklog;
import io.lhstore.protocol.wire.RecoveryPlan;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the nodes and commands of earlier releases send, and this one does not. */
class OldReleaseTest extends Script {
    private static final ByteString MARK =
            Keys.encode(HexFormat.of().parseHex("ff6c687072696dff0000000000000000"), new byte[0]);

    @Test
    void aListingWithoutPagesIsRefused() {
        start(3, 1);
        Request.Builder listing =
                request("a/", timestamp()).setAskBacklog(AskBacklog.newBuilder().setList(true));

        assertThat(await(ask(leader(0), listing)).getDetail()).contains("too old");
    }

    @Test
    void anImportInOnePhaseIsRefusedAndWritesNothing() throws IOException {
        start(3, 1);
        ByteString.Output entries = ByteString.newOutput();
        CodedOutputStream page = CodedOutputStream.newInstance(entries);
        page.writeBytesNoTag(Recorded.encode("row/"));
        page.writeStringNoTag("imported");
        page.flush();
        ByteString.Output putPage = ByteString.newOutput();
        CodedOutputStream field = CodedOutputStream.newInstance(putPage);
        field.writeBytes(230, BytesValue.of(entries.toByteString()).toByteString());
        field.flush();

        Response answer = await(ask(leader(0), request("row/", timestamp()).mergeFrom(putPage.toByteString())));

        assertThat(answer.getCode()).isEqualTo(Response.Code.UNSUPPORTED);
        assertThat(get("row/")).isNull();
    }

    @Test
    void theRestoreOfAnOldCommandIsRefusedAtItsFirstWrite() {
        start(3, 1);

        Response answer = await(ask(leader(0), markAt(timestamp())));

        assertThat(answer.getCode()).isEqualTo(Response.Code.INVALID);
        assertThat(locks()).isZero();
    }

    @Test
    void theRecoveryOfAnOldCommandIsRefusedBeforeItBegins() {
        start(3, 1);
        RecoveryPlan.Builder plan = RecoveryPlan.newBuilder()
                .setLineage(Lineages.extend(
                        Lineages.founding(cluster.layout.parameters().getCluster()), 77, List.of(), 3))
                .setFirstIndex(Generations.first(1));

        for (AdminRequest.Builder order : List.of(
                AdminRequest.newBuilder().setRecover(plan),
                AdminRequest.newBuilder().setRebuildControl(plan))) {
            Response answer =
                    await(ask(leader(Groups.CONTROL), Request.newBuilder().setAdmin(order)));
            assertThat(answer.getCode()).isEqualTo(Response.Code.INVALID);
            assertThat(answer.getDetail()).contains("too old");
        }
        seconds(2);
        assertThat(cluster.layout.recovery().hasLineage()).isFalse();
    }

    private static Request.Builder markAt(long start) {
        return Request.newBuilder()
                .setKey(MARK)
                .setTimestamp(start)
                .setPrewrite(Request.Prewrite.newBuilder().setPrimary(MARK).setValue(ByteString.copyFromUtf8("\0{}")));
    }
}
