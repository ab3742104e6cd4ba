package io.lhstore.server.monitor;

import io.lhstore.protocol.wire.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A process at one moment.
 *
 * @param loops those that answered, but for later ones that have yet to join
 * @param silent how many did not answer in time
 * @param figures those that belong to no loop
 */
public record ProcessReadings(List<Readings> loops, int count, int silent, Map<String, Long> figures) {
    /** Takes, for each loop, what waits for its answer or throws a {@link CompletionException} */
    public static ProcessReadings of(List<Supplier<Readings>> asked, Map<String, Long> figures) {
        List<Readings> loops = new ArrayList<>();
        int silent = 0;
        for (int i = 0; i < asked.size(); i++) {
            try {
                Readings loop = asked.get(i).get();
                // A later loop may wait for the end of an upgrade. It holds nothing, and the node serves without it.
                if (i == 0 || loop.node().getMember().getId() != 0) {
                    loops.add(loop);
                }
            } catch (CompletionException late) {
                silent++;
            }
        }
        return new ProcessReadings(loops, asked.size(), silent, figures);
    }

    List<String> problems() {
        return Stream.concat(
                        silent == 0 ? Stream.empty() : Stream.of(silent + " of its loops do not answer"),
                        loops.stream().flatMap(loop -> loop.problems().stream()))
                .distinct()
                .toList();
    }

    List<String> warnings() {
        return conditions()
                .flatMap(condition -> condition.getWarningsList().stream())
                .distinct()
                .toList();
    }

    Stream<Condition> conditions() {
        return loops.stream().map(loop -> loop.node().getCondition());
    }
}
