package io.lhstore.cli.admin;

import io.lhstore.cli.shared.AdminCommand;
import io.lhstore.cli.shared.Exit;
import io.lhstore.cli.shared.ShownKey;
import io.lhstore.cli.shared.Table;
import io.lhstore.cli.shared.TableOption;
import io.lhstore.cli.text.BadInputException;
import io.lhstore.client.Key;
import io.lhstore.client.admin.Admin;
import io.lhstore.client.admin.Slow;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code lhstore slow}. */
@Command(
        name = "slow",
        description = "Show the latest transactions with a step of 100 ms or more, and who was in their way.",
        footer = "  lhstore slow --limit 50")
public final class SlowCommand extends AdminCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Default: 20.")
    int limit = 20;

    @Override
    public int run(Admin admin) {
        if (limit < 1) {
            throw new BadInputException("--limit must be at least 1");
        }
        List<Slow> latest = admin.slow(limit);
        if (latest.isEmpty()) {
            System.out.println("no slow transactions in the last ten minutes");
            return Exit.DONE;
        }
        Table table = new Table("AGO", "CLIENT", "HOST", "START", "STEP", "TOOK", "ROW", "COLUMN", "IN THE WAY");
        Function<Key, byte[]> row = TableOption.rows(admin);
        latest.forEach(slow -> table.add(
                slow.age().toSeconds() + " s",
                slow.client(),
                slow.host(),
                slow.start(),
                slow.slowest().step(),
                slow.slowest().duration().toMillis() + " ms",
                row.apply(ShownKey.of(slow.slowest().key()).subject()),
                ShownKey.of(slow.slowest().key()).column(),
                slow.slowest().cause()));
        table.print();
        return Exit.DONE;
    }
}
