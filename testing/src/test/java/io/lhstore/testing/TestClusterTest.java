package io.lhstore.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lhstore.client.Store;
import io.lhstore.client.recipes.Counter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(TestClusterExtension.class)
class TestClusterTest {
    private static final List<ProcessHandle> NODES = new ArrayList<>();

    static {
        System.setProperty("lhstore.home", "..");
    }

    @Test
    void itServesWithoutOneNode(TestCluster cluster) {
        ProcessHandle.current().children().flatMap(ProcessHandle::children).forEach(NODES::add);
        try (Store store = cluster.connect()) {
            Counter counter = new Counter(store, "count");
            counter.add(1);
            cluster.kill(2);
            counter.add(1);
            assertThat(counter.get()).isEqualTo(2);
        }
        assertThat(NODES).hasSize(3).filteredOn(ProcessHandle::isAlive).hasSize(2);
        assertThatThrownBy(() -> cluster.kill(4)).hasMessage("there is no node 4: they are 1 to 3");
    }

    @Test
    void itComesBackFromAnOutage(TestCluster cluster) {
        try (Store store = cluster.connect()) {
            Counter counter = new Counter(store, "count");
            counter.add(1);
            List.of(1, 2, 3).forEach(cluster::kill);
            List.of(1, 2, 3).forEach(cluster::restart);
            cluster.kill(3);
            assertThat(counter.get()).isOne();
        }
    }

    @AfterAll
    static void itEndedWithItsTest() {
        assertThat(NODES).noneMatch(ProcessHandle::isAlive);
    }
}
