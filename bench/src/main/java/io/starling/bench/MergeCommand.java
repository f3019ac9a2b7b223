package io.starling.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.starling.bench.city.City;
import io.starling.bench.measure.Figures;
import io.starling.bench.oracle.Oracle;
import io.starling.bench.plan.Plan;
import io.starling.bench.record.Entry;
import io.starling.bench.record.Header;
import io.starling.bench.record.Measurements;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks the records of a load that several machines shared. */
@Command(name = "bench-merge", description = "Checks the records of a shared bench run, and prints its figures.")
public final class MergeCommand implements Callable<Integer> {
    @Parameters(paramLabel = "RECORD", arity = "1..*", description = "One for each part.")
    private List<Path> records = List.of();

    @Option(names = "--roads", paramLabel = "FILE.osm.pbf", description = "Where the run's roads are on this machine.")
    private @Nullable String roads;

    @Mixin
    private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException {
        Map<Integer, Path> byPart = new TreeMap<>();
        Header first = headerOf(records.get(0));
        for (Path record : records) {
            Header header = headerOf(record);
            if (!header.getPlanJson().equals(first.getPlanJson()) || header.getParts() != first.getParts()) {
                throw new IOException("%s and %s are of different runs: %s and %s"
                        .formatted(records.get(0), record, first.getPlanJson(), header.getPlanJson()));
            }
            byPart.put(header.getPart(), record);
        }
        if (byPart.size() != first.getParts()) {
            throw new IOException("The run had %d parts, but only the records of %s are given."
                    .formatted(first.getParts(), byPart.keySet()));
        }
        City city = City.build(planOf(first));
        Oracle oracle = new Oracle(city, System.err::println);
        List<Measurements> parts = new ArrayList<>();
        for (Path record : byPart.values()) {
            parts.add(replay(record, oracle));
        }
        Figures figures = new Figures(city, parts);
        for (int second = 0; output.trace && second < city.plan().endSecond(); second++) {
            System.err.println(figures.timeline().describe(second));
        }
        System.err.println("Checking the answers");
        return output.print(figures, oracle.finish());
    }

    private Plan planOf(Header header) throws IOException {
        ObjectMapper json = new ObjectMapper();
        ObjectNode plan = json.readValue(header.getPlanJson(), ObjectNode.class);
        if (roads != null) {
            plan.put("roads", roads);
        }
        return json.treeToValue(plan, Plan.class);
    }

    private static Header headerOf(Path record) throws IOException {
        try (InputStream in = open(record)) {
            Entry entry = Entry.parseDelimitedFrom(in);
            if (entry == null || entry.getHeader().getFormat() != RecordWriter.FORMAT) {
                throw new IOException("it is not in format " + RecordWriter.FORMAT);
            }
            return entry.getHeader();
        } catch (IOException e) {
            throw new IOException("Cannot read " + record + " as a record of bench --part: " + e, e);
        }
    }

    /** Hands a record's evidence to the oracle, and returns its measurements. */
    static Measurements replay(Path record, Oracle oracle) throws IOException {
        try (InputStream in = open(record)) {
            for (Entry entry = Entry.parseDelimitedFrom(in); entry != null; entry = Entry.parseDelimitedFrom(in)) {
                switch (entry.getKindCase()) {
                    case ACKS -> oracle.settled(entry.getAcks());
                    case MARKS -> oracle.settled(entry.getMarks());
                    case SAMPLE -> oracle.answered(entry.getSample());
                    case CENSUS -> oracle.counted(entry.getCensus());
                    case FINDING -> oracle.found(entry.getFinding());
                    case MEASUREMENTS -> {
                        return entry.getMeasurements();
                    }
                    case HEADER, KIND_NOT_SET -> {}
                }
            }
            throw new IOException("it has no measurements");
        } catch (IOException e) {
            throw new IOException(record + " is cut off or damaged. Did its part finish? " + e, e);
        }
    }

    private static InputStream open(Path record) throws IOException {
        return new BufferedInputStream(new GZIPInputStream(Files.newInputStream(record)));
    }
}
