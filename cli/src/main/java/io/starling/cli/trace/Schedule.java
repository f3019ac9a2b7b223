package io.starling.cli.trace;

import io.starling.model.BadInput;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** When each step of a trace is due, in milliseconds of real time from the start of playing. */
public final class Schedule {
    private static final long DAY_MS = Duration.ofDays(1).toMillis();
    private static final long BEARABLE_WAIT_MS = Duration.ofMinutes(1).toMillis();

    private final List<Step> steps;
    private final double[] dueMs;

    /**
     * @param maxGapSeconds what a longer gap in the trace's own time is cut to. Without it, a gap of over a day that
     *     would be waited for is taken for a wrong clock.
     */
    public Schedule(List<Step> steps, double speed, @Nullable Double maxGapSeconds) {
        this.steps = steps;
        dueMs = new double[steps.size()];
        double cutMs = 0;
        for (int index = 0; index < steps.size(); index++) {
            double gapMs = steps.get(index).atMs()
                    - (index == 0 ? 0 : steps.get(index - 1).atMs());
            if (maxGapSeconds != null) {
                cutMs += Math.max(0, gapMs - 1000 * maxGapSeconds);
            } else if (gapMs > DAY_MS && gapMs / speed > BEARABLE_WAIT_MS) {
                throw longGap(index, gapMs);
            }
            dueMs[index] = (steps.get(index).atMs() - cutMs) / speed;
        }
    }

    List<Step> steps() {
        return steps;
    }

    double dueMs(int index) {
        return dueMs[index];
    }

    private BadInput longGap(int index, double gapMs) {
        return BadInput.of(
                "Nothing happens for %s days between %s and line %d, and playing would wait for that."
                        + " Correct the time that is wrong, or shorten such gaps, as with --max-gap 60",
                String.format(Locale.ROOT, "%,.1f", gapMs / DAY_MS),
                index == 0 ? "the start" : "line " + steps.get(index - 1).line(),
                steps.get(index).line());
    }
}
