package io.lhstore.simulator.script;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.protocol.wire.Response.Code;
import io.lhstore.simulator.world.Disk;
import io.lhstore.simulator.world.Host;
import java.util.List;

/** The words for tests in which nodes come back with old copies of their disks. */
public abstract class CopyScript extends BenchScript {
    public static final String KEY = "k/";

    public static List<Disk> copiesOf(List<Host> hosts) {
        return hosts.stream().map(host -> host.disk().copy()).toList();
    }

    /** Returns the disks that they had. No frame of their last starts is still on its way when they start. */
    public List<Disk> restartOn(List<Host> hosts, List<Disk> disks) {
        hosts.forEach(Host::crash);
        seconds(1);
        List<Disk> before = hosts.stream().map(Host::disk).toList();
        hosts.forEach(host -> host.replaceDisk(disks.get(hosts.indexOf(host))));
        hosts.forEach(Host::start);
        return before;
    }

    /** The history does not hear of it, so its loss fails only the test's own assertion. */
    public void commitUnrecorded(String key, String value) {
        long start = timestamp();
        send(prewrite(key, start, key, value));
        assertThat(send(commit(key, start, timestamp())).getCode()).isEqualTo(Code.OK);
    }

    public String valueOf(String key) {
        return send(getAt(key, timestamp())).getValue().toStringUtf8();
    }

    public void assertRefused(List<Host> hosts, long timestamp) {
        seconds(10);
        assertThat(hosts)
                .as("their answers")
                .extracting(host -> await(ask(host, getAt(KEY, timestamp))))
                .extracting(answer -> answer.getCode() + answer.getValue().toStringUtf8())
                .containsOnly("RETRY");
    }
}
