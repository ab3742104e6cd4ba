package io.lhstore.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ChaosTest {
    private final StringWriter output = new StringWriter();

    private int chaos(String arguments) {
        PrintWriter writer = new PrintWriter(output);
        return new CommandLine(new ChaosCommand()).setOut(writer).setErr(writer).execute(arguments.split(" "));
    }

    @Test
    void noAnswerIsWrongOnRealProcessesUnderFaults() {
        int exit = chaos("--seconds 25 --nodes 4 --rate 300 --seed 1 --faults OLD_DISK,KILL_ALL,PAUSE");

        assertThat(exit).as("%s", output).isZero();
        assertThat(output.toString())
                .contains("is back with another disk")
                .containsPattern("[0-9]{3,} reads checked")
                .containsPattern("coordinated_commits=[1-9]")
                .containsPattern("verified [0-9]{2,} keys");
    }

    @Test
    void flippedBitsInAllLogsCostNoAnswerAndNoDisk() {
        int exit = chaos("--seconds 1 --nodes 3 --rate 300 --seed 1 --faults FLIP_LOGS --set erase-millis=4000");

        assertThat(exit).as("%s", output).isZero();
        assertThat(output.toString())
                .contains("bits flipped in", "scrubbed")
                .containsPattern("verified [0-9]{2,} keys");
    }

    @Test
    void aNodeOfSeveralLoopsIsAddedAndAnotherDrained() {
        int exit = chaos("--seconds 1 --nodes 3 --loops 2 --rate 100 --seed 1 --faults DRAIN_NODE");

        assertThat(exit).as("%s", output).isZero();
        assertThat(output.toString()).contains("node 4 added", "is gone");
    }

    @Test
    void aGivenClusterIsNeverTakenForOneToHarm() {
        assertThat(chaos("--cluster 127.0.0.1:1")).isNotZero();
        assertThat(output.toString()).contains("--load-only");
    }
}
