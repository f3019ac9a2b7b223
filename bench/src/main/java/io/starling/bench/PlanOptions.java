package io.starling.bench;

import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that decide a load. */
public final class PlanOptions {
    @Option(
            names = "--scale",
            paramLabel = "S",
            description = "1 is 4,000,000 objects and 300,000 queries. Default: 1.")
    private double scale = 1;

    @Option(names = "--density", paramLabel = "D", description = "Multiplies the counts but not the area. Default: 1.")
    private double density = 1;

    @Option(names = "--seconds", paramLabel = "T", description = "How long to measure. Default: 30.")
    private int seconds = 30;

    @Option(
            names = "--warmup",
            paramLabel = "T",
            description =
                    "Seconds in which first the fleet and then the queries join. Default: 8, 20 from scale 0.05, 40 from 0.5.")
    private @Nullable Integer warmupSeconds;

    @Option(names = "--at-once", description = "No warm-up: start the whole load at once, and measure from then.")
    private boolean atOnce;

    @Option(names = "--seed", paramLabel = "N", description = "Decides the city and its traffic. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--scenario",
            paramLabel = "NAME",
            description =
                    "rush (the default), stadium, overload, awkward, ahead, shortage, fleets, gates, pulse, depots, batteries, fences, roads, roads_shortage, roads_scarce, ages, escorts, or mixed, which the seed draws.")
    private Scenario scenario = Scenario.RUSH;

    @Option(names = "--burst", paramLabel = "X", description = "overload: X times the usual reports. Default: 4.")
    private double burst = 4;

    @Option(
            names = "--crowd-seconds",
            paramLabel = "T",
            description = "stadium: how long the crowd takes to arrive. Default: as long as the run allows.")
    private @Nullable Double crowdSeconds;

    @Option(names = "--crowd-leaves", description = "stadium: the crowd goes home from half time on.")
    private boolean crowdLeaves;

    @Option(names = "--roads", paramLabel = "FILE.osm.pbf", description = "Drive on these roads, not generated ones.")
    private @Nullable String roads;

    /** Fresh JVMs cannot carry a large load until they have compiled their code. */
    private int usualWarmupSeconds() {
        double size = scale * density;
        return size < 0.05 ? 8 : size < 0.5 ? 20 : 40;
    }

    public Plan toPlan(long epoch) {
        require(!atOnce || warmupSeconds == null, "--at-once has no warm-up, so leave out --warmup");
        int warmup = atOnce ? 0 : warmupSeconds != null ? warmupSeconds : usualWarmupSeconds();
        double travelSeconds = crowdSeconds != null ? crowdSeconds : seconds * (crowdLeaves ? 0.4 : 0.9);
        require(scale > 0 && scale <= 25, "--scale must be above 0 and at most 25, not " + scale);
        require(
                density > 0 && scale * density <= 25,
                "--density must be above 0 and at most 25 / scale, not " + density);
        require(seconds > 0, "--seconds must be at least 1, not " + seconds);
        require(
                atOnce || warmup >= 4,
                "--warmup must be at least 4, so that the whole fleet has reported, not " + warmup);
        require(burst >= 1 && burst <= 100, "--burst must be from 1 to 100, not " + burst);
        require(travelSeconds > 0, "--crowd-seconds must be above 0, not " + travelSeconds);
        var crowd = new Plan.Crowd(travelSeconds, crowdLeaves ? Plan.Visit.LEAVES : Plan.Visit.STAYS);
        return new Plan(seed, scenario, scale, density, warmup, seconds, burst, crowd, roads, epoch);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
