package io.lhstore.client.feed;

import com.google.protobuf.InvalidProtocolBufferException;
import io.lhstore.client.Cursor;
import io.lhstore.protocol.wire.FeedOrder;
import java.util.Base64;

/** A batch's cursor carries its acknowledgement, but for the timestamp and the generation, as its origin. */
final class Origins {
    private Origins() {}

    static Cursor cursor(Cursor snapshot, FeedOrder acknowledgement) {
        String origin = Base64.getUrlEncoder().withoutPadding().encodeToString(acknowledgement.toByteArray());
        return new Cursor(snapshot.timestamp(), snapshot.generation(), origin);
    }

    static FeedOrder.Builder acknowledgement(Cursor cursor) {
        try {
            FeedOrder.Builder order = FeedOrder.newBuilder()
                    .mergeFrom(Base64.getUrlDecoder().decode(cursor.origin()))
                    .setGeneration(cursor.generation());
            order.getAcknowledgeBuilder().setTimestamp(cursor.timestamp());
            return order;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("'" + cursor + "' is not a whole cursor", e);
        }
    }
}
