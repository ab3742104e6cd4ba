package io.lhstore.bench.load;

/** When operations start. */
public sealed interface Pace {
    /** Poisson arrivals that don't wait for answers. Latency runs from the scheduled arrival. */
    record Open(double perSecond) implements Pace {
        public Open {
            if (!(perSecond > 0)) {
                throw new IllegalArgumentException("the rate must be above zero");
            }
        }

        @Override
        public String toString() {
            return "%,.0f a second".formatted(perSecond);
        }
    }

    /** A fixed number of workers, each of which starts its next operation when the last one ends. */
    record Closed(int concurrency) implements Pace {
        public Closed {
            if (concurrency < 1) {
                throw new IllegalArgumentException("the concurrency must be at least 1");
            }
        }

        @Override
        public String toString() {
            return "%,d at once".formatted(concurrency);
        }
    }
}
