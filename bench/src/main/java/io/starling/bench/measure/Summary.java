package io.starling.bench.measure;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Puts a run's {@link Figures} into words. */
public final class Summary {
    /** A JSON pointer in braces. */
    private static final Pattern FIGURE = Pattern.compile("\\{(/[^}]+)}");

    /** Of a core, for a kind of thread. */
    private static final double WORTH_NAMING = 0.01;

    private static final String EVERY_RUN = """
            Load          {/updatesPerSecond} updates/s, {/standingQueries} standing queries, {/resultsPerSecond} results/s
            Results       {/load/members} members, {/load/changesPerSecond} changes/s
            Fair          {/load/fair}, with {/load/objects} objects and {/load/writesIn100Ms} writes in 100 ms; \
            over the limit: {/load/over}
            Not applied   {/writes/refused} refused, {/writes/unknown} unknown, {/writes/superseded} superseded, \
            {/writes/unsent} unsent
            Freshness ms  p50 {/freshnessMs/p50}, p99 {/freshnessMs/p99}, p99.9 {/freshnessMs/p999}; \
            p99 of the worst 10 s {/freshnessMs/worstWindowP99}, of the hottest 1% {/freshnessMs/hottestP99}
            Other p99 ms  ack {/ackMs/p99}, first answer {/firstAnswerMs/p99}, one-shot {/oneShotMs/p99}
            Stale         share {/staleShare}, {/citySeconds} city-seconds, longest {/longestStaleMs} ms
            Writes        longest {/longestWriteMs} ms, longest gap in acks {/longestAckGapMs} ms
            Servers       {/serverCores} cores, {/serverResidentMb} MB, {/messagesPerSecond} messages/s
            Regions       {/regions/count} on {/regions/loadedNodes} of {/regions/nodes} nodes, \
            busiest thread {/regions/busiestHostCpuOverMean} times the mean CPU ({/regions/busiestHostOverMean} with its waits), {/regions/placed} newly placed
            Borders       {/regions/crossingsPerSecond} crossings/s, {/regions/borderQueries} queries on them
            Client        {/clientCores} cores, {/clientLibraryCores} of them in the library; \
            behind by {/generatorLagP99Ms} ms (p99), at most {/longestGeneratorLagMs}
            Client limit  {/clientWasLimit}: the generator was late for {/clientLimitSeconds/generatorLate} s, \
            a thread full for {/clientLimitSeconds/threadFull} s, the machine for {/clientLimitSeconds/machineFull} s
            Busiest       {/clientThreads}
            Held up       by the bench's collector {/clientPaused}; cores withheld by the host {/stealCores}
            Waits         missed: {/missedWaits}; met from {/waitsMetFromMs} ms, fresh from {/freshFromMs} ms
            """;
    private static final String STADIUM = """
            Stadium p99   freshness {/stadium/freshnessMs/p99} ms, first answer {/stadium/firstAnswerMs/p99} ms, \
            one-shot {/stadium/oneShotMs/p99} ms
            """;
    private static final String OVERLOAD = """
            Overload      {/overload/before/updatesPerSecond} updates/s before, {/overload/during/updatesPerSecond} \
            during, {/overload/after/updatesPerSecond} after; fresh again after {/overload/freshAgainMs} ms, the waits after {/overload/waitsAgainMs} ms
            """;
    private static final String FENCES = """
            Fences        {/fences/count} with {/fences/eventsPerSecond} events/s; p50 {/fences/eventMs/p50} ms, \
            p99 {/fences/eventMs/p99} ms; {/fences/eventsChecked} events checked
            """;
    private static final String VERDICT =
            "Oracle        {/checked} answers checked, {/oracle/fleetCounted} objects counted, {/wrong} wrong";
    private static final String MISSED =
            ". The count is incomplete: {/oracle/fleetMissed} objects had expired, so no loss of theirs could be seen";
    private static final String COUNT_FAILED = ". FAILED: the fleet could not be counted";

    private Summary() {}

    public static String of(JsonNode figures) {
        String template = EVERY_RUN
                + (figures.has("stadium") ? STADIUM : "")
                + (figures.has("overload") ? OVERLOAD : "")
                + (figures.has("fences") ? FENCES : "")
                + VERDICT
                + (figures.at("/oracle/fleetMissed").asInt() > 0 ? MISSED : "")
                + (figures.path("countFailed").asBoolean() ? COUNT_FAILED : "");
        return FIGURE.matcher(template)
                .replaceAll(match -> Matcher.quoteReplacement(inWords(figures.at(match.group(1)))));
    }

    private static String inWords(JsonNode figure) {
        if (figure.isNull()) {
            return "never";
        }
        if (figure.isArray()) {
            return figure.isEmpty()
                    ? "none"
                    : figure.valueStream().map(JsonNode::asText).collect(Collectors.joining(", "));
        }
        if (figure.has("worst")) {
            return figure.get("mean") + " (" + figure.get("worst") + " in the worst second)";
        }
        if (figure.isObject()) {
            return figure.propertyStream()
                    .filter(kind -> kind.getValue().get("worst").asDouble() >= WORTH_NAMING)
                    .map(kind -> kind.getKey() + " " + kind.getValue().get("mean") + "/"
                            + kind.getValue().get("worst"))
                    .collect(Collectors.joining(", ", "", " of a core (mean/worst second)"));
        }
        if (figure.isIntegralNumber()) {
            return "%,d".formatted(figure.asLong());
        }
        return figure.isNumber() && figure.asDouble() > 0 && figure.asDouble() < 1
                ? "%.2g".formatted(figure.asDouble())
                : figure.asText();
    }
}
