package io.lhstore.cli.shared;

import com.google.protobuf.ByteString;
import io.lhstore.client.Key;
import io.lhstore.protocol.KeyKind;
import io.lhstore.protocol.Notices;
import org.jspecify.annotations.NullMarked;

/**
 * A locked key as reports show it. A row's mark or a notification goes by the user's key that it is about.
 *
 * @param remark what it is of that key, or empty if it is the key itself
 */
@NullMarked
public record ShownKey(Key subject, String remark) {
    public static ShownKey of(Key key) {
        ByteString stored = key.encoded();
        Key subject = Key.decode(Notices.subjectOrSelf(stored));
        if (subject.equals(key)) {
            return new ShownKey(key, "");
        }
        return new ShownKey(
                subject,
                KeyKind.of(stored) == KeyKind.ROW_MARK ? "[whole row]" : "[observer " + Notices.observer(stored) + "]");
    }

    /** With the remark after it. */
    public byte[] column() {
        ByteString column = ByteString.copyFrom(subject.column());
        return column.concat(ByteString.copyFromUtf8(column.isEmpty() || remark.isEmpty() ? remark : " " + remark))
                .toByteArray();
    }
}
