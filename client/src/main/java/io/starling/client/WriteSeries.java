package io.starling.client;

import io.starling.api.v1.Write;
import io.starling.client.internal.writes.Bars;
import io.starling.client.internal.writes.Submission;
import io.starling.client.internal.writes.Writer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes whose caller keeps those for which memory or {@code maxIds} leaves no room, as a bridge from a queue must. Such a write ends at
 * once with {@link WriteResults#lackOfRoom}, and stops no job. So do the later writes of this series to its object, which keeps them in order.
 */
public final class WriteSeries {
    private final Writer writer;
    private final Bars bars = new Bars();

    WriteSeries(Writer writer) {
        this.writer = writer;
    }

    /** Otherwise as {@link StarlingClient#write(List, Consumer)}. */
    public void write(List<Write> writes, Consumer<WriteResults> whenSettled) {
        submit(writes, whenSettled, false);
    }

    /** For the oldest writes that are kept. Their objects' writes are sent again, from these on. */
    public void writeAgain(List<Write> writes, Consumer<WriteResults> whenSettled) {
        submit(writes, whenSettled, true);
    }

    private void submit(List<Write> writes, Consumer<WriteResults> whenSettled, boolean liftsBars) {
        var buffer = new WriteBuffer(writes.size());
        writes.forEach(buffer::add);
        Submission submission = buffer.submit(whenSettled, writer.now());
        submission.joinSeries(bars, liftsBars);
        writer.submit(submission);
    }
}
