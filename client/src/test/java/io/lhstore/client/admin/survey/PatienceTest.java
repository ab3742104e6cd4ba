package io.lhstore.client.admin.survey;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PatienceTest {
    @Test
    void triesDoubleAndTheLastTakesWhatIsLeft() {
        assertThat(tries(new Patience(3, 30, 30))).containsExactly(3L, 6L, 12L, 9L);
    }

    @Test
    void noTryIsLongerThanTheLongest() {
        assertThat(tries(new Patience(1, 5, 15))).containsExactly(1L, 2L, 4L, 5L, 3L);
        assertThat(tries(new Patience(9, 5, 15))).containsExactly(5L, 5L, 5L);
    }

    private static List<Long> tries(Patience patience) {
        List<Long> tries = new ArrayList<>();
        do {
            tries.add(patience.millis());
        } while (patience.tryAgain());
        return tries;
    }
}
