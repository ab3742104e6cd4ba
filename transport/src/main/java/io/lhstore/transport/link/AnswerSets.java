package io.lhstore.transport.link;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.lhstore.protocol.Plants;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.protocol.wire.Response;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides which of one worker's answers can wait in the agent. A transaction's reads are of no use to it until all are
 * answered, and nor are its prewrites. So the worker names such a <em>set</em> of requests, and is woken once for it, and not
 * once for each node. An answer other than OK ends the wait. This only ever delays: see journal/workers-side.md.
 */
public final class AnswerSets {
    /** In the body of {@link Kind#OPENED}, from an agent that takes {@link Kind#TOGETHER}. */
    public static final String OFFER = "together";

    /** In one set. */
    public static final int MOST_IDS = 128;

    /** In all sets. A busier worker is woken all the time anyway. */
    private static final int MOST_KEPT = 8 * MOST_IDS;

    private static final int RESPONSE = (Frame.RESPONSES_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_LENGTH_DELIMITED;
    private static final int ID = (Response.ID_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;
    private static final int CODE = (Response.CODE_FIELD_NUMBER << 3) | WireFormat.WIRETYPE_VARINT;

    private static final class Awaited {
        /** The first is that of a companion, which can wait for the others and is not waited for, or 0. */
        final long[] ids;

        int missing;

        Awaited(long[] ids) {
            this.ids = ids;
            missing = ids.length - 1;
        }
    }

    private final Map<Long, Awaited> byId = new HashMap<>();

    AnswerSets() {}

    /** Takes the body of a {@link Kind#TOGETHER}. */
    void expect(byte[] body, int length) throws IOException {
        int count = length / Long.BYTES;
        if (length % Long.BYTES != 0 || count < 2 || count > MOST_IDS + 1) {
            throw new IOException("a set of requests is malformed");
        }
        if (byId.size() + count <= MOST_KEPT) {
            Awaited set = new Awaited(new long[count]);
            ByteBuffer ids = ByteBuffer.wrap(body);
            for (int i = 0; i < count; i++) {
                set.ids[i] = ids.getLong();
                if (set.ids[i] != 0) {
                    byId.put(set.ids[i], set);
                }
            }
        }
    }

    boolean isEmpty() {
        return byId.isEmpty();
    }

    /** No answer waits for the present sets. */
    void forget() {
        byId.clear();
    }

    /** Notes the answers in an encoded frame, and says whether all of them can wait. */
    boolean canWait(byte[] frame, int length) {
        CodedInputStream in = CodedInputStream.newInstance(frame, 0, length);
        boolean any = false;
        boolean all = true;
        try {
            for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
                if (tag == RESPONSE) {
                    any = true;
                    all &= canWait(in);
                } else {
                    in.skipField(tag);
                }
            }
        } catch (IOException malformed) {
            // That is for the worker to find.
            return false;
        }
        return any && all;
    }

    /** Nodes write the id first, and then the code unless it is OK. */
    private boolean canWait(CodedInputStream response) throws IOException {
        int outer = response.pushLimit(response.readRawVarint32());
        boolean waits = response.readTag() == ID && canWait(response.readUInt64(), response.readTag() != CODE);
        response.skipRawBytes(response.getBytesUntilLimit());
        response.popLimit(outer);
        return waits;
    }

    /** Notes one answer. */
    boolean canWait(long id, boolean isOk) {
        Awaited set = byId.remove(id);
        if (set == null) {
            return false;
        }
        set.missing -= id == set.ids[0] ? 0 : 1;
        if (isOk && (set.missing > 0 || Plants.isOn("link-holds-last-answer"))) {
            return true;
        }
        for (long other : set.ids) {
            byId.remove(other, set);
        }
        return false;
    }
}
