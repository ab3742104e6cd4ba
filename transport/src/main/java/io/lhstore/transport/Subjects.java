package io.lhstore.transport;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.rights.Rights;
import io.lhstore.protocol.rights.Scopes;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * A named client's rights are its certificate's subject. A node that knows nothing of rights, or of tables, knows no such subject, and
 * so refuses it, where it would pass over an extension.
 */
public final class Subjects {
    private static final Pattern NAMED =
            Pattern.compile("CN=([^,]+)((?:,OU=(?:read|write):(?:[0-9a-f]{16}\\.)?+[0-9a-f]*+)*+),OU=client,O=lhstore");

    private Subjects() {}

    public static X500Principal of(Rights rights) {
        return new X500Principal("CN=" + rights.name() + units("read", rights.read()) + units("write", rights.write())
                + ",OU=client,O=lhstore");
    }

    /** Empty unless it is a named client's subject, as {@link X500Principal#getName} gives it. */
    public static Optional<Rights> rights(String subject) {
        Matcher parts = NAMED.matcher(subject);
        try {
            return parts.matches()
                    ? Optional.of(new Rights(
                            parts.group(1), prefixes("read", parts.group(2)), prefixes("write", parts.group(2))))
                    : Optional.empty();
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    /** The same for all certificates of one role, or of one name whatever its rows. */
    static String holder(X500Principal subject) {
        return rights(subject.getName()).map(Rights::name).orElse(subject.getName());
    }

    /** Whether the first has all the rights of the second, as far as a worker can tell of its agent. */
    static boolean includes(X500Principal agent, X500Principal worker) {
        return List.of(worker, Tls.subject("admin"), Tls.subject("node")).contains(agent)
                || (agent.equals(Tls.subject("client"))
                        && rights(worker.getName()).isPresent());
    }

    private static String units(String right, List<ByteString> prefixes) {
        return prefixes.stream()
                .map(scope -> ",OU=" + right + ":"
                        + (scope.equals(Scopes.of(Scopes.row(scope))) ? "" : TableIds.text(Scopes.table(scope)) + ".")
                        + HexFormat.of().formatHex(Scopes.row(scope).toByteArray()))
                .collect(Collectors.joining());
    }

    private static ByteString scope(@Nullable String id, ByteString prefix) {
        if (id == null) {
            return Scopes.of(prefix);
        }
        long table = HexFormat.fromHexDigitsToLong(id);
        if (table != TableIds.DEFAULT && !TableIds.isValid(table)) {
            throw new IllegalArgumentException(id + " is no table's id");
        }
        return Scopes.of(table, prefix);
    }

    private static List<ByteString> prefixes(String right, String units) {
        return Pattern.compile(right + ":(?:([0-9a-f]{16})\\.)?([0-9a-f]*)")
                .matcher(units)
                .results()
                .map(unit -> scope(unit.group(1), ByteString.fromHex(unit.group(2))))
                .toList();
    }
}
