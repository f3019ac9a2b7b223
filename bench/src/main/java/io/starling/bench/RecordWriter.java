package io.starling.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.starling.bench.load.Part;
import io.starling.bench.oracle.Evidence;
import io.starling.bench.oracle.Fates;
import io.starling.bench.plan.Plan;
import io.starling.bench.record.Acks;
import io.starling.bench.record.Census;
import io.starling.bench.record.Entry;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Header;
import io.starling.bench.record.Marks;
import io.starling.bench.record.Measurements;
import io.starling.bench.record.Sample;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes one part's evidence to a small file. To know each report's snapshot would take a bit or two for each. So answers
 * are checked only in windows of snapshot time, on which all parts agree, and acks between two windows are rounded.
 */
final class RecordWriter implements Evidence, AutoCloseable {
    static final int FORMAT = 7;

    private static final long WINDOW_MICROS = 400_000;
    private static final long ROUNDING_MICROS = 100_000;
    private static final int MOST_FINDINGS = 10_000;

    private final Path file;
    private final OutputStream out;

    /** Divides every report's time to live, so that a rounded report expires between two windows as well. */
    private final long periodMicros;

    private final Map<Long, Acks> unsettled = new HashMap<>();
    private final Map<Long, Marks> unsettledMarks = new HashMap<>();
    private int findings;
    private boolean finished;
    private @Nullable IOException failure;

    RecordWriter(Path file, Plan plan, Part part) throws IOException {
        this.file = file;
        double fullLoadSeconds = plan.endSecond() * Math.max(0.5, plan.scale() * plan.density());
        periodMicros = fullLoadSeconds <= 130 ? 1_200_000 : (fullLoadSeconds <= 550 ? 5_000_000 : 15_000_000);
        out = new GZIPOutputStream(Files.newOutputStream(file), 1 << 16);
        write(Entry.newBuilder()
                .setHeader(Header.newBuilder()
                        .setFormat(FORMAT)
                        .setPlanJson(new ObjectMapper().writeValueAsString(plan))
                        .setPart(part.index())
                        .setParts(part.count())));
    }

    @Override
    public synchronized void sending(Acks unknown) {
        unsettled.put(keyOf(unknown), unknown);
    }

    @Override
    public synchronized void settled(Acks acks) {
        unsettled.remove(keyOf(acks));
        write(Entry.newBuilder().setAcks(rounded(acks)));
    }

    @Override
    public synchronized void sending(Marks unknown) {
        unsettledMarks.put(unknown.getNumber(), unknown);
    }

    @Override
    public synchronized void settled(Marks marks) {
        unsettledMarks.remove(marks.getNumber());
        write(Entry.newBuilder().setMarks(marks));
    }

    @Override
    public boolean wants(long snapshot) {
        return snapshot > 0 && snapshot % periodMicros < WINDOW_MICROS;
    }

    @Override
    public double wantedShare() {
        return (double) WINDOW_MICROS / periodMicros;
    }

    @Override
    public void answered(Sample sample) {
        write(Entry.newBuilder().setSample(sample));
    }

    @Override
    public void counted(Census census) {
        write(Entry.newBuilder().setCensus(census));
    }

    @Override
    public synchronized void found(Finding finding) {
        if (findings++ < MOST_FINDINGS) {
            write(Entry.newBuilder().setFinding(finding));
        }
    }

    /** Without this, the file counts as cut off. */
    synchronized void finish(Measurements measurements) {
        unsettled.values().forEach(acks -> write(Entry.newBuilder().setAcks(acks)));
        unsettledMarks.values().forEach(marks -> write(Entry.newBuilder().setMarks(marks)));
        write(Entry.newBuilder().setMeasurements(measurements));
        finished = true;
    }

    @Override
    public synchronized void close() throws IOException {
        out.close();
        if (failure != null) {
            throw new IOException("Cannot write " + file + ": " + failure.getMessage(), failure);
        }
    }

    private Acks rounded(Acks acks) {
        long earliest = Fates.earliest(acks);
        long latest = Fates.latest(acks);
        if (!Fates.allApplied(acks)
                || wants(earliest)
                || earliest / periodMicros != latest / periodMicros
                || latest - earliest > 10 * ROUNDING_MICROS) {
            return acks;
        }
        return Acks.newBuilder()
                .setSlice(acks.getSlice())
                .setRound(acks.getRound())
                .addFates(latest - latest % ROUNDING_MICROS + ROUNDING_MICROS - 1)
                .setRounded(true)
                .build();
    }

    /** Callers are the client's threads, which can do nothing about a failure, so it is kept for {@link #close}. */
    private synchronized void write(Entry.Builder entry) {
        try {
            if (!finished && failure == null) {
                entry.build().writeDelimitedTo(out);
            }
        } catch (IOException e) {
            failure = e;
        }
    }

    private static long keyOf(Acks acks) {
        return (long) acks.getRound() * Integer.MAX_VALUE + acks.getSlice();
    }
}
