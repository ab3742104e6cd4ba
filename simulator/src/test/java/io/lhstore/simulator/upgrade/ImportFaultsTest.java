package io.lhstore.simulator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.CodedOutputStream;
import io.lhstore.protocol.wire.Request;
import io.lhstore.protocol.wire.Response;
import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.load.Recorded;
import io.lhstore.simulator.script.Script;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** An importer of 0.5.0 asks for commits in one phase, which could not tell a late copy from a new request. */
class ImportFaultsTest extends Script {
    @Test
    void aPageIsLeftToATransaction() throws IOException {
        start(3, 1);
        ByteString key = Recorded.encode("row/");
        ByteString.Output bytes = ByteString.newOutput();
        CodedOutputStream page = CodedOutputStream.newInstance(bytes);
        page.writeBytesNoTag(key);
        page.writeStringNoTag("imported");
        page.flush();
        Request.PutPage put =
                Request.PutPage.parseFrom(BytesValue.of(bytes.toByteString()).toByteString());

        Response answer = send(request("row/", timestamp()).setPutPage(put));

        assertThat(answer.getCode()).isEqualTo(Code.CONFLICT);
        assertThat(get("row/")).isNull();
    }
}
