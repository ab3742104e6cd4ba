package io.lhstore.core.io;

import com.google.protobuf.ByteString;
import io.lhstore.protocol.Keys;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The keys of which no replica has a sound copy, for work that must go on without them. Any thread may use it. */
public record LostSpans(List<Span> spans) {

    /** Throws the exception again if what it has met may yet be mended. */
    public Span metBy(HoleException hole) {
        return spans.stream()
                .filter(span -> span.contains(hole.key()))
                .findFirst()
                .orElseThrow(() -> hole);
    }

    /** A page that ends before the first lost span which it needs. If it begins in one, it is empty and leads past that. */
    public Rows.Page readAround(Rows.Query query, Function<Rows.Query, Rows.Page> read, Consumer<Span> skipped) {
        return readAround(query, Holes.NONE, read, skipped);
    }

    /** The same, but within those holes the page has the keys that were written after the damage. */
    public Rows.Page readAround(
            Rows.Query query, Holes holes, Function<Rows.Query, Rows.Page> read, Consumer<Span> skipped) {
        for (Rows.Query asked = query; ; ) {
            try {
                Rows.Page page = read.apply(asked);
                boolean isCut = page.resume() == null && !asked.end().equals(query.end());
                return isCut ? new Rows.Page(page.versions(), asked.end()) : page;
            } catch (HoleException hole) {
                ByteString beyond = metBy(hole).to();
                if (Keys.ORDER.compare(hole.key(), query.from()) > 0
                        && !hole.key().equals(asked.end())) {
                    asked = query.endingAt(hole.key());
                    continue;
                }
                skipped.accept(new Span(hole.key(), beyond));
                Rows.Page newer = new Rows.Page(List.of(), null);
                RowChange.Hole met = holes.at(hole.key());
                if (met != null && !met.span().isOneKey()) {
                    beyond = met.span().endingAt(beyond).to();
                    newer = read.apply(query.changedSince(Math.max(query.since(), met.through() + 1))
                            .endingAt(beyond));
                }
                boolean goesOn = beyond.startsWith(query.prefix())
                        && Long.compareUnsigned(Keys.position(beyond), query.lastPosition()) <= 0;
                return new Rows.Page(
                        newer.versions().stream()
                                .filter(version -> query.takes(version.commit(), version.value() == null))
                                .toList(),
                        newer.resume() == null && goesOn ? beyond : newer.resume());
            }
        }
    }
}
