package io.lhstore.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class EscapesTest {
    @Property(seed = "1")
    void anyBytesPrintWithoutControlCharactersAndCanBeTypedBack(@ForAll byte[] bytes) {
        String printed = Escapes.escape(bytes);
        assertThat(printed.chars()).noneMatch(Character::isISOControl);
        assertThat(Escapes.words('"' + printed.replace("\"", "\\\"") + '"')).containsExactly(bytes);
    }

    @Example
    void textStaysText() {
        assertThat(Escapes.escape("Zürich 東京 😀\t\u001b[2J".getBytes(UTF_8))).isEqualTo("Zürich 東京 😀\\t\\x1b[2J");
    }

    @Example
    void theSecondRangeOfControlCharactersIsEscapedToo() {
        assertThat(Escapes.escape("\u009b£".getBytes(UTF_8))).isEqualTo("\\xc2\\x9b£");
    }

    @Example
    void quotesGroupWords() {
        assertThat(Escapes.words("put  'a \\n' \"\" it's \"x\\ty\""))
                .map(word -> new String(word, UTF_8))
                .containsExactly("put", "a \\n", "", "it's", "x\ty");
    }

    @Example
    void aLongWordNeedsNoDeepStack() {
        assertThat(Escapes.words('"' + "a\\n".repeat(1_000_000) + '"').getFirst())
                .hasSize(2_000_000);
    }

    @Example
    void whatOnlyLooksLikeASpaceOrAQuoteMustBeQuoted() {
        assertThatThrownBy(() -> Escapes.words("put bob note\u00a0hello"))
                .hasMessageContaining("no-break space at column 13");
        assertThatThrownBy(() -> Escapes.words("put bob “a b”")).hasMessageContaining("curly quote");
        assertThatThrownBy(() -> Escapes.words("put bob ‘a b’")).hasMessageContaining("curly quote");
        assertThat(Escapes.words("'1\u00a0€' \"“a”\" it’s"))
                .map(word -> new String(word, UTF_8))
                .containsExactly("1\u00a0€", "“a”", "it’s");
    }

    @Example
    void mistakesAreNamed() {
        assertThatThrownBy(() -> Escapes.words("put \"a")).hasMessageContaining("quote at column 5");
        assertThatThrownBy(() -> Escapes.words("\"\\q\"")).hasMessageContaining("unknown escape \\q");
    }
}
