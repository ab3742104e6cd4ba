package io.lhstore.cli.shared;

import com.google.protobuf.ByteString;
import io.lhstore.backup.format.Contents;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.Store;
import io.lhstore.client.Table;
import io.lhstore.client.admin.Admin;
import io.lhstore.protocol.table.Catalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which table a command's keys are in. */
public final class TableOption {
    @Option(names = "--table", paramLabel = "NAME", description = "The table. Default: the default one.")
    @Nullable
    String name;

    public boolean isGiven() {
        return name != null;
    }

    public Table in(Store store) {
        return in(store.admin());
    }

    public Table in(Admin admin) {
        return name == null ? Table.DEFAULT : admin.tables().get(name);
    }

    public Table in(Contents backup) {
        if (name == null || name.equals(Table.DEFAULT.name())) {
            return Table.DEFAULT;
        }
        return backup.tableEntries().stream()
                .filter(table -> Catalog.exists(table) && table.getName().equals(name))
                .map(table -> new Table(table.getName(), table.getId()))
                .findAny()
                .orElseThrow(() -> new BadInputException("the backup has no table named " + name));
    }

    /** Nobody should take what a command gives of the default table for all of the data. */
    public void nameOthers(Supplier<List<String>> tables) {
        List<String> others = isGiven() ? List.of() : tables.get();
        if (!others.isEmpty()) {
            System.err.println("this covers only the default table. Give --table for " + String.join(", ", others));
        }
    }

    public void nameOthers(Store store) {
        nameOthers(store.admin().tables()::names);
    }

    /** A key's row for a list of several tables' keys. */
    public static Function<Key, byte[]> rows(Admin admin) {
        Map<Long, String> names = new HashMap<>();
        return key -> Table.DEFAULT.contains(key)
                ? key.row()
                : ByteString.copyFromUtf8("[" + names.computeIfAbsent(key.tableId(), admin.tables()::nameOf) + "] ")
                        .concat(ByteString.copyFrom(key.row()))
                        .toByteArray();
    }
}
