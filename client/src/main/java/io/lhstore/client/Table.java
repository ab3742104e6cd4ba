package io.lhstore.client;

import io.lhstore.protocol.Keys;
import io.lhstore.protocol.TableIds;
import io.lhstore.protocol.wire.TableRef;
import java.io.Serializable;
import java.util.Optional;

/**
 * A space of rows of its own. {@link Store#table} gives one, and a transaction may use several. It is an immutable value,
 * which any store of the cluster can use. Once the table is dropped, its keys are refused with a {@link RefusedException},
 * even if another gets its name.
 *
 * <pre>{@code
 * Table pages = store.table("pages");
 * tx.put(pages.key(url, "content"), body);
 * snapshot.scan(pages.scan().columnPrefix("title"));
 * }</pre>
 *
 * @param id tells it from every other table, of any name and in any cluster but those that are copies of its own
 */
public record Table(String name, long id) implements Serializable {
    /** That of the keys and scans that name no table. */
    public static final Table DEFAULT = new Table(TableIds.DEFAULT_NAME, TableIds.DEFAULT);

    /** For tools that speak the wire protocol. */
    public static Table of(TableRef wire) {
        return wire.getId() == TableIds.DEFAULT ? DEFAULT : new Table(wire.getName(), wire.getId());
    }

    /** For tools that speak the wire protocol, in which the default table is absent. */
    public Optional<TableRef> wire() {
        return id == TableIds.DEFAULT
                ? Optional.empty()
                : Optional.of(TableRef.newBuilder().setId(id).setName(name).build());
    }

    /** The row's empty column. */
    public Key key(String row) {
        return key(Keys.utf8(row));
    }

    /** The row's empty column. */
    public Key key(byte[] row) {
        return key(row, new byte[0]);
    }

    public Key key(String row, String column) {
        return key(Keys.utf8(row), Keys.utf8(column));
    }

    /** Throws {@link LimitExceededException} if the row or the column is too long. */
    public Key key(byte[] row, byte[] column) {
        return Key.of(id, row, column);
    }

    /** Whether its scans give rows in byte order, and read only the rows that they give. */
    public boolean ordered() {
        return TableIds.isOrdered(id);
    }

    public boolean contains(Key key) {
        return key.tableId() == id;
    }

    /** All its keys. */
    public Scan scan() {
        return Scan.all().table(this);
    }

    @Override
    public String toString() {
        return name;
    }
}
