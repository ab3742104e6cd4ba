package io.lhstore.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeatsTest {
    @Test
    void aCrowdLeavesTheNodeAThirdOfItsDescriptors() {
        Seats seats = new Seats(20_000, 1024, new Traffic(1 << 20));
        List<Channel> crowd = new ArrayList<>();
        int admitted = 0;
        for (int i = 0; i < 2000; i++) {
            crowd.add(new EmbeddedChannel());
            seats.arrived(crowd.getLast());
            admitted += seats.admitClient(crowd.getLast()) ? 1 : 0;
        }
        assertThat(admitted).isEqualTo(512);
        assertThat(crowd).filteredOn(Channel::isOpen).hasSizeLessThan(1024 * 2 / 3);
        assertThat(seats.whyFull()).contains("ulimit -n");
    }
}
