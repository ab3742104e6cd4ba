package io.lhstore.lab.floor;

import io.lhstore.bench.load.Measurement;
import java.util.List;

/** All transactions of some seconds, and the legs of a sample of them. */
public record Traced(Measurement all, List<Trace> sample) {}
