package io.lhstore.lab.fleet;

import io.lhstore.client.Store;
import io.lhstore.lab.floor.Floor;
import io.lhstore.lab.floor.Trace;
import io.lhstore.protocol.table.Loops;
import io.lhstore.transport.Address;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** The machines, numbered from 0: the control nodes', the relays', the storage nodes', and then the workers'. */
final class Fleet {
    private static final String LOOPBACK = "127.0.0.1";
    private static final int SEEDS = 5;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description =
                    "All machines: for control, relays, storage and workers. Without it, this one plays them all.")
    private List<String> hosts = List.of();

    @Option(names = "--me", paramLabel = "HOST", description = "Which of them this is. Run the same command on each.")
    private String me = "";

    @Option(names = "--control", paramLabel = "N", description = "Machines for only the oracle and the control group.")
    int control;

    @Option(names = "--relays", paramLabel = "N", description = "Machines that only relay.")
    int relays;

    @Option(names = "--servers", paramLabel = "N", description = "Machines for storage, with one process each.")
    int servers = 7;

    @Option(names = "--loops", paramLabel = "N", description = "Loops in each of those.")
    int loops = 1;

    @Option(
            names = "--worker-machines",
            paramLabel = "N",
            description = "Machines for workers, with one link agent each.")
    int workerMachines = 2;

    @Option(
            names = "--port",
            description = "The first machine's. Each of the others has the next, and the floor as many again.")
    private int port = 7400;

    @Option(names = "--dir", description = "Where the data goes. It is deleted afterwards.")
    Path parent = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--logs", paramLabel = "DIR", description = "Where the logs of nodes and agents stay.")
    private Path logs = Path.of("build/full-load");

    @Option(names = "--memory", paramLabel = "SIZE", description = "For each node's process.")
    String memory = "1GiB";

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting for every node.")
    Map<String, String> settings = Map.of();

    int nodes() {
        return firstServer() + servers;
    }

    int firstServer() {
        return control + relays;
    }

    /** As {@code lhstore node --role} takes it. */
    String role(int machine) {
        return machine < control ? "control" : machine < firstServer() ? "relay" : "any";
    }

    String kind(int machine) {
        return machine < firstServer() ? role(machine) : machine < nodes() ? "storage" : "workers'";
    }

    /** The storage machine that is paused, or lost. */
    int victim() {
        return nodes() - 1;
    }

    int size() {
        return nodes() + workerMachines;
    }

    /** The machines that this process plays. */
    List<Integer> mine() {
        if (servers < 4 || workerMachines < 1) {
            throw new IllegalArgumentException("it takes four servers, since one is lost, and a machine for workers");
        }
        if (hosts.isEmpty()) {
            return IntStream.range(0, size()).boxed().toList();
        }
        if (hosts.size() != size() || !hosts.contains(me)) {
            throw new IllegalArgumentException("--hosts must name " + size() + " machines, and --me one of them");
        }
        return IntStream.range(0, size())
                .filter(machine -> host(machine).equals(me))
                .boxed()
                .toList();
    }

    String host(int machine) {
        return hosts.isEmpty() ? LOOPBACK : hosts.get(machine);
    }

    int port(int machine) {
        return port + machine;
    }

    /** That of its node, or of its link agent. */
    String address(int machine) {
        return (machine < nodes() ? host(machine) : LOOPBACK) + ":" + port(machine);
    }

    String listenAddress(int machine) {
        return listenHost() + ":" + port(machine);
    }

    private String listenHost() {
        return hosts.isEmpty() ? LOOPBACK : "0.0.0.0";
    }

    /** The machine whose node or loop has this address, or {@link Trace#NOBODY} for an empty one. */
    int machineAt(String address) {
        return address.isEmpty()
                ? Trace.NOBODY
                : Address.parse(Loops.process(address)).port() - port;
    }

    /** The floor's oracle is on the first three machines. Its ports follow the machines' own. */
    Floor.Layout floor() {
        List<Floor.Place> places = new ArrayList<>();
        IntStream.concat(IntStream.range(0, Floor.ORACLES), IntStream.range(firstServer(), size()))
                .forEachOrdered(machine -> places.add(new Floor.Place(
                        machine, new Address(host(machine), port(size() + places.size())), listenHost())));
        return new Floor.Layout(places, servers);
    }

    String addresses(int count) {
        return IntStream.range(0, count).mapToObj(this::address).collect(Collectors.joining(","));
    }

    String seeds() {
        return addresses(Math.min(SEEDS, nodes()));
    }

    Store.Builder client() {
        return Store.builder().addresses(seeds());
    }

    /** Starts {@code lhstore} as a user would. */
    Process start(int machine, List<String> arguments) throws IOException {
        var builder = new ProcessBuilder(System.getProperty("lhstore.launcher"));
        builder.command().addAll(arguments);
        // Those options are the lab's own.
        builder.environment().remove("LHSTORE_JAVA_OPTS");
        Path log = Files.createDirectories(logs).resolve(arguments.getFirst() + "-" + machine + ".log");
        return builder.redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()))
                .start();
    }
}
