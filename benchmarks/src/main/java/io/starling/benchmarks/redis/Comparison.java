package io.starling.benchmarks.redis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.starling.bench.PlanOptions;
import io.starling.bench.city.City;
import io.starling.bench.plan.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The Redis half of {@code benchmarks/redis}. */
public final class Comparison implements Callable<Integer> {
    @Option(names = "--starling", required = true, description = "The JSON of Starling's run on the same city.")
    private String starlingJson = "";

    @Option(names = "--redis", required = true)
    private Path program = Path.of("");

    @Option(names = "--dir", required = true)
    private Path folder = Path.of("");

    @Option(names = "--port", required = true)
    private int port;

    @Option(names = "--partitions", required = true)
    private int partitions;

    @Option(names = "--every", required = true)
    private int pollMs;

    @Mixin
    private PlanOptions planOptions = new PlanOptions();

    public static void main(String[] args) {
        System.exit(new CommandLine(new Comparison())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(args));
    }

    @Override
    public Integer call() throws IOException {
        City city = City.build(planOptions.toPlan(0));
        if (city.plan().scenario() != Scenario.RUSH) {
            throw new IllegalArgumentException("Redis is compared on the rush scenario only.");
        }
        RedisRun.Outcome outcome;
        try (RedisServers servers = new RedisServers(port, partitions)) {
            servers.start(program, folder);
            try (RedisRun run = new RedisRun(city, servers, partitions, pollMs)) {
                outcome = run.measure();
            }
        }
        ObjectMapper mapper = new ObjectMapper();
        JsonNode starling = mapper.readTree(starlingJson);
        double starlingCores = starling.get("serverCores").asDouble();
        System.out.printf(
                "Starling              %6.2f cores, p99 freshness %s ms%n",
                starlingCores, starling.at("/freshnessMs/p99"));
        print(outcome, starlingCores);
        System.out.println(mapper.writeValueAsString(Map.of("starling", starling, "redis", outcome)));
        return outcome.carried() && outcome.wrong() == 0 ? 0 : 1;
    }

    private static void print(RedisRun.Outcome outcome, double starlingCores) {
        System.out.printf(
                "Redis, every %d ms   %6.2f cores, %.1f times Starling's; %,d updates/s, %,d polls/s; %d of %d answers wrong%s%n",
                outcome.pollMs(),
                outcome.cores(),
                outcome.cores() / starlingCores,
                outcome.updatesPerSecond(),
                outcome.pollsPerSecond(),
                outcome.wrong(),
                outcome.checked(),
                outcome.carried() ? "" : ". It did not keep up: use more --partitions or a smaller --scale");
    }
}
