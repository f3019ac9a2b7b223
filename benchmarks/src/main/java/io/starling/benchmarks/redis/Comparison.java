package io.starling.benchmarks.redis;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.starling.bench.PlanOptions;
import io.starling.bench.city.City;
import io.starling.bench.city.Scenario;
import java.io.IOException;
import java.nio.file.Path;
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
        ObjectMapper mapper = new ObjectMapper();
        JsonNode starling = mapper.readTree(starlingJson);
        double starlingCores = starling.get("serverCores").asDouble();
        ObjectNode json = mapper.createObjectNode().set("starling", starling);
        ArrayNode outcomes = json.putArray("redis");
        System.out.printf(
                "Starling              %6.2f cores, p99 freshness %s ms%n",
                starlingCores, starling.at("/freshnessMs/p99"));
        boolean sound = true;
        try (RedisServers servers = new RedisServers(port, partitions)) {
            servers.start(program, folder);
            try (RedisRun run = new RedisRun(city, servers, partitions)) {
                for (int pollMs : new int[] {500, 100}) {
                    RedisRun.Outcome outcome = run.measure(pollMs);
                    print(outcome, starlingCores);
                    outcomes.add(mapper.<JsonNode>valueToTree(outcome));
                    sound &= outcome.carried() && outcome.wrong() == 0;
                }
            }
        }
        System.out.println(json);
        return sound ? 0 : 1;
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
