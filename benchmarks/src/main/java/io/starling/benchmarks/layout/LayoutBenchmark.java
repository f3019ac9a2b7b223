package io.starling.benchmarks.layout;

import io.starling.bench.PlanOptions;
import io.starling.bench.city.City;
import io.starling.benchmarks.index.Playback;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Compares the bytes and the time of layouts for each hop of a report. All figures are for one row or member. */
@Command(name = "benchmarks/layout", mixinStandardHelpOptions = true)
public final class LayoutBenchmark implements Callable<Integer> {
    /** The bench uses the time at which it starts. */
    private static final long EPOCH = 1_799_000_000_000L;

    @Option(
            names = "--regions",
            description = "Measures feeds and results instead of writes. It plays the index, so lower --scale.")
    private boolean regions;

    @Option(names = "--always-tags", description = "Every report has its tags.")
    private boolean alwaysTags;

    @Option(
            names = "--phones",
            description = "Each object has its own epoch, seq and fix time, and no heading is round.")
    private boolean phones;

    @Option(names = "--batch", split = ",", description = "The rows of a gateway's round. Default: 3200,64,1.")
    private int[] batchRows = {3200, 64, 1};

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    private final Trial trial = new Trial();

    public static void main(String[] args) {
        System.exit(new CommandLine(new LayoutBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        City city = City.build(planOptions.toPlan(EPOCH));
        if (regions) {
            var traffic = new RegionTraffic();
            Playback.play(city, 1, traffic);
            compareFeeds(traffic);
            compareResults(traffic);
            return 0;
        }
        var reports = new Reports(city, alwaysTags, phones);
        for (int rows : batchRows) {
            compareBatches(reports, rows);
            compareRequests(reports, Math.min(rows, 1000));
        }
        comparePages(reports, city.plan().warmupSeconds());
        System.out.printf("Finding a record among %d%n", city.fleet().size());
        new Lookups(city.fleet(), reports)
                .print(reports.requests(256, Reports.Naming.ID), reports.requests(256, Reports.Naming.KEY));
        return 0;
    }

    private void compareRequests(Reports reports, int rows) {
        System.out.printf("A request of %d%n", rows);
        List<Sheet> named = reports.requests(rows, Reports.Naming.ID);
        trial.withRivals("0.5.0", ProtoRows.ofWrites(), named);
        trial.withRivals("columns", columns(), named);
        trial.run("columns, the client's handles", columns(), reports.requests(rows, Reports.Naming.KEY));
    }

    private void compareBatches(Reports reports, int rows) {
        System.out.printf("A node's part of a batch of %d%n", rows);
        List<Sheet> named = reports.batches(rows, Reports.Naming.ID);
        trial.withRivals("columns", columns(), named);
        List<Sheet> handled = reports.batches(rows, Reports.Naming.SLOT);
        trial.withRivals("columns, handles", new Columns(TagCoding.BOTH, Long.BYTES), handled);
        trial.run("columns, handles, no dictionary", new Columns(TagCoding.SPELLED, Long.BYTES), handled);
        trial.run("columns, handles, whole sets", new Columns(TagCoding.SETS, Long.BYTES), handled);
        trial.run("columns, handles, single tags", new Columns(TagCoding.WORDS, Long.BYTES), handled);
        trial.run("columns, handles, no check", columns(), handled);
    }

    private void comparePages(Reports reports, int seconds) {
        System.out.println("A page of a checkpoint");
        List<Sheet> pages = reports.pages(seconds);
        trial.withRivals("0.5.0", FixedRows.ofCheckpoint(reports.longestId()), pages);
        trial.withRivals("columns", columns(), pages);
    }

    private void compareFeeds(RegionTraffic traffic) {
        for (int rows : new int[] {1000, 8, 1}) {
            System.out.printf("A feed's message of %d%n", rows);
            List<Sheet> samples = traffic.feeds(rows);
            trial.withRivals("0.5.0", FixedRows.ofFeed(), samples);
            trial.run("columns", columns(), samples);
        }
    }

    private void compareResults(RegionTraffic traffic) {
        System.out.println(traffic.summary());
        for (int changes : new int[] {600, 1}) {
            System.out.printf("A frame of up to %d changes%n", changes);
            List<Sheet> whole = traffic.frames(changes, false);
            List<Sheet> lean = traffic.frames(changes, true);
            trial.withRivals("0.5.0", ProtoRows.ofMembers(), whole);
            trial.run("0.5.0, lean moves", ProtoRows.ofMembers(), lean);
            trial.run("packed", new PackedMembers(), whole);
            trial.withRivals("packed, lean moves", new PackedMembers(), lean);
            trial.run("columns, lean moves", columns(), lean);
        }
    }

    private static Layout columns() {
        return new Columns(TagCoding.BOTH, 0);
    }
}
