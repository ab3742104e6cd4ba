package io.lhstore.client.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StartsTest {
    private final Starts starts = new Starts();

    private final class Wanting implements Runnable {
        int waiting;

        Wanting(int waiting) {
            this.waiting = waiting;
            run();
        }

        @Override
        public void run() {
            while (waiting > 0 && starts.take(this)) {
                waiting--;
            }
        }
    }

    @Test
    void aTurnStartsOnlySoManyAndABusyEngineStarvesNoOther() {
        Wanting busy = new Wanting(3 * Starts.PER_TURN);
        Wanting other = new Wanting(1);
        assertThat(busy.waiting).isEqualTo(2 * Starts.PER_TURN);

        starts.beginTurn(Runnable::run);
        starts.beginTurn(Runnable::run);
        assertThat(other.waiting).isZero();
        assertThat(busy.waiting).isOne();
        assertThat(starts.areWanted()).isTrue();

        starts.beginTurn(Runnable::run);
        assertThat(busy.waiting).isZero();
        assertThat(starts.areWanted()).isFalse();
    }
}
