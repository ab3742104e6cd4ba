package io.lhstore.core.admission;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.request.ClientTag;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The accounts of the names that have lately come. Clients choose those, so beyond a bound they share one for each priority. */
final class Accounts {
    static final int MOST = 128;
    static final int FORGET_MILLIS = 15_000;

    private static final String OTHERS = "(others)";

    private static final class ByName implements Hash.Strategy<ByteString> {
        @Override
        public int hashCode(ByteString tag) {
            return ClientTag.hashOfName(tag);
        }

        @Override
        public boolean equals(ByteString tag, @Nullable ByteString other) {
            return other != null
                    && ClientTag.isBatch(tag) == ClientTag.isBatch(other)
                    && ClientTag.sameName(tag, other);
        }
    }

    private final Account others = new Account(OTHERS, false, ~ClientTag.BATCH_MARK);
    private final Account batchOthers = new Account(OTHERS, true, ClientTag.BATCH_MARK);
    private final Map<ByteString, Account> byName = new Object2ObjectOpenCustomHashMap<>(new ByName());
    private final List<Account> all = new ArrayList<>(List.of(others, batchOthers));

    /** Requests come in runs from one client, which share the object of its tag. */
    private @Nullable ByteString lastTag;

    private Account last = others;

    @SuppressWarnings("ReferenceEquality")
    Account of(ByteString tag, long now) {
        Account account = tag == lastTag ? last : byName.get(tag);
        if (account == null && byName.size() >= MOST) {
            account = ClientTag.isBatch(tag) ? batchOthers : others;
        } else if (account == null) {
            account = new Account(ClientTag.unpack(tag).name(), ClientTag.isBatch(tag), ClientTag.markOf(tag));
            // The tag may be a view of a whole frame.
            byName.put(ByteString.copyFrom(tag.toByteArray()), account);
            all.add(account);
        }
        account.usedAt = now;
        lastTag = tag;
        last = account;
        return account;
    }

    /** It only grows at its end, but for {@link #forgetIdle}. */
    List<Account> all() {
        return all;
    }

    void forgetIdle(long now) {
        lastTag = null;
        byName.values()
                .removeIf(account -> now - account.usedAt > FORGET_MILLIS
                        && account.held.isEmpty()
                        && (account.ration == null || !account.ration.isAwaited())
                        && all.remove(account));
    }
}
