package io.starling.bench;

import com.fasterxml.jackson.databind.JsonNode;
import io.starling.bench.measure.Figures;
import io.starling.bench.measure.Summary;
import io.starling.bench.oracle.Verdict;
import picocli.CommandLine.Option;

/** How a run's outcome is printed. */
final class OutputOptions {
    @Option(names = "--json", description = "Print the figures as JSON on the last line.")
    private boolean json;

    @Option(names = "--trace", description = "Print a line of figures for every second, on stderr.")
    boolean trace;

    /** Returns the exit code. */
    int print(Figures figures, Verdict verdict) {
        JsonNode all = figures.toJson(verdict);
        System.out.println(Summary.of(all));
        if (json) {
            System.out.println(all);
        }
        return verdict.passes() ? 0 : 1;
    }
}
