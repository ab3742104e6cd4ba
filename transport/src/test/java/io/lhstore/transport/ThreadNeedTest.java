package io.lhstore.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadNeedTest {
    @Test
    void lanesOpenOneAtATimeUpToTheLimit() {
        assertThat(ThreadNeed.wanted(1, 1.0, 4)).isEqualTo(2);
        assertThat(ThreadNeed.wanted(4, 4.0, 4)).isEqualTo(4);
    }

    @Test
    void aLaneStaysOpenAtALoadThatWouldNotHaveOpenedIt() {
        assertThat(ThreadNeed.wanted(1, 0.6, 4)).isEqualTo(1);
        assertThat(ThreadNeed.wanted(2, 0.6, 4)).isEqualTo(2);
        assertThat(ThreadNeed.wanted(2, 0.5, 4)).isEqualTo(1);
    }

    @Test
    void theOnlyLaneStaysOpenEvenIfBusyTimeRanBackwards() {
        assertThat(ThreadNeed.wanted(1, 0, 4)).isEqualTo(1);
        assertThat(ThreadNeed.wanted(1, -0.01, 4)).isEqualTo(1);
    }
}
