package io.lhstore.cli.shared;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class StdoutTest {
    @Test
    void nothingFollowsAWriteThatFailedHalfway() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        Stdout out = new Stdout(new OutputStream() {
            private int offered;

            @Override
            public void write(int one) throws IOException {
                if (++offered == 10) {
                    throw new IOException("No space left on device");
                }
                file.write(one);
            }
        });
        out.line("first");
        out.line("second");

        assertThatIOException().isThrownBy(out::flush);
        assertThatIOException().isThrownBy(out::close).withMessage("No space left on device");

        assertThat(file.toString(UTF_8)).isEqualTo("first\nsec");
    }
}
