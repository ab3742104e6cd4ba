package io.lhstore.lab.peers;

import io.lhstore.bench.load.Measurement;
import io.lhstore.bench.load.RateSearch;
import io.lhstore.bench.workload.Verdict;
import java.util.List;
import java.util.Optional;

/**
 * What one system did on one workload in one round.
 *
 * @param best the run at the highest rate that kept p99 within the limit, or the fastest closed loop
 * @param peak closed loop, 512 at once
 * @param idle one transaction at a time
 * @param curve every open-loop run
 */
record Turn(
        Compare.Contender system,
        Compare.Job job,
        int round,
        Optional<Measurement> best,
        Measurement peak,
        Measurement idle,
        List<RateSearch.Trial> curve,
        Verdict verdict) {
    double bestRate() {
        return best.map(Measurement::perSecond).orElse(0.0);
    }
}
