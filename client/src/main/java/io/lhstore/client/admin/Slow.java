package io.lhstore.client.admin;

import io.lhstore.client.SlowTransaction.Holdup;
import io.lhstore.protocol.wire.NodeInfo;
import io.lhstore.protocol.wire.SlowCall;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A transaction that had a request of 100 ms or more, as the nodes saw it.
 *
 * @param age since the last such request ended
 * @param start the transaction's, as {@code locks} shows it
 */
public record Slow(Duration age, long start, String client, String host, Holdup slowest) {
    /** The latest first. */
    public static List<Slow> of(List<NodeInfo> nodes, int limit) {
        return nodes.stream()
                .flatMap(node -> node.getActivity().getSlowCallsList().stream())
                .sorted(Comparator.comparingInt(SlowCall::getAgeMillis))
                .collect(Collectors.groupingBy(
                        call -> List.of(call.getStart(), call.getClient(), call.getHost()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .stream()
                .limit(limit)
                .map(calls -> {
                    SlowCall last = calls.get(0);
                    return new Slow(
                            Duration.ofMillis(last.getAgeMillis()),
                            last.getStart(),
                            last.getClient(),
                            last.getHost(),
                            Holdup.of(calls).get(0));
                })
                .toList();
    }
}
