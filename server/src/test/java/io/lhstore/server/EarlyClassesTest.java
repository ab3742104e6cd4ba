package io.lhstore.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.lhstore.core.node.Node;
import io.lhstore.protocol.wire.Frame;
import io.lhstore.raft.Raft;
import io.lhstore.storage.DataFolder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EarlyClassesTest {
    /** A failure would go unseen in a node's background thread. */
    @ParameterizedTest
    @ValueSource(classes = {Node.class, Raft.class, Frame.class, DataFolder.class, NodeServer.class})
    void everyClassOfAModuleLoads(Class<?> member) {
        assertThat(EarlyClasses.loadModuleOf(member)).isGreaterThan(10);
    }
}
