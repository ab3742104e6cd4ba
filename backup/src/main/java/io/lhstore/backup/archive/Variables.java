package io.lhstore.backup.archive;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Environment variables, of which an empty one counts as not set. */
record Variables(Map<String, String> environment) {
    /** The first that is set. */
    Optional<String> get(String... names) {
        return Stream.of(names)
                .map(name -> environment.getOrDefault(name, "").strip())
                .filter(value -> !value.isEmpty())
                .findFirst();
    }

    /** They hold keys. */
    @Override
    public String toString() {
        return environment.keySet().toString();
    }
}
