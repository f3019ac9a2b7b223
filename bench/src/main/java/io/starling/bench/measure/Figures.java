package io.starling.bench.measure;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.starling.bench.city.City;
import io.starling.bench.oracle.Verdict;
import io.starling.bench.plan.Askers;
import io.starling.bench.plan.Fairness;
import io.starling.bench.plan.Plan;
import io.starling.bench.plan.Scenario;
import io.starling.bench.plan.Stretch;
import io.starling.bench.record.Measurements;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/** Works out a run's figures, as the JSON object that the bench prints. */
public final class Figures {
    /** The waits are due this long after an overload, and after a start with no warm-up. */
    private static final int OVERLOAD_GRACE_SECONDS = 3;

    private static final int START_GRACE_SECONDS = 20;

    private final City city;
    private final Plan plan;
    private final Timeline timeline = new Timeline();
    private final Measurements first;
    private final int from;
    private final int to;
    private final int seconds;
    private final Span all;
    private final long eventsChecked;

    /** The first of the parts is the one that watched the cluster. */
    public Figures(City city, List<Measurements> parts) {
        this.city = city;
        plan = city.plan();
        parts.forEach(part -> timeline.add(part.getSecondsList()));
        eventsChecked = parts.stream().mapToLong(Measurements::getEventsChecked).sum();
        first = parts.get(0);
        from = plan.warmupSeconds();
        to = Math.max(from + 1, first.getSecondsCount());
        seconds = to - from;
        all = timeline.between(from, to);
    }

    public Timeline timeline() {
        return timeline;
    }

    public ObjectNode toJson(Verdict verdict) {
        ObjectNode json = JsonNodeFactory.instance.objectNode();
        json.putArray("window").add(first.getStartMillis() + from * 1000L).add(first.getStartMillis() + to * 1000L);
        json.put("scenario", plan.scenario().name().toLowerCase(Locale.ROOT))
                .put("scale", plan.scale())
                .put("density", plan.density())
                .put("seed", plan.seed())
                .put("updatesPerSecond", all.get(Count.APPLIED) / seconds)
                .put("standingQueries", Math.round(all.get(Count.QUERY_MICROS) / 1e6 / seconds))
                .put("resultsPerSecond", all.get(Count.RESULTS) / seconds);
        putWaits(json);
        put(json, "longestWriteMs", all.percentileMs(Wait.ACK, 100));
        json.put("staleShare", all.staleShare())
                .put("citySeconds", Math.round(timeline.citySeconds(from, to) * 1e4) / 1e4)
                .put("longestStaleMs", all.get(Count.LONGEST_STALE_MICROS) / 1000)
                .put("longestAckGapMs", all.get(Count.LONGEST_ACK_GAP_MICROS) / 1000)
                .put("checked", verdict.checked())
                .put("wrong", verdict.wrong())
                .put("countFailed", verdict.countFailed());
        putJudgement(json);
        ObjectNode oracle =
                json.putObject("oracle").put("fleetCounted", verdict.counted()).put("fleetMissed", verdict.missed());
        ObjectNode checked = oracle.putObject("checked");
        verdict.checkedByKind().forEach((kind, count) -> checked.put(kind.name(), count));
        ObjectNode wrong = oracle.putObject("wrong");
        verdict.wrongByKind().forEach((kind, count) -> wrong.put(kind.name(), count));
        putWrites(json.putObject("writes"), all);
        putCosts(json);
        RegionFigures.put(json.putObject("regions"), first.getStatus(), all, seconds);
        putFairness(json.putObject("load"));
        if (!city.traits().fences.isEmpty()) {
            ObjectNode fences = json.putObject("fences")
                    .put(
                            "count",
                            city.traits().fences.stream()
                                    .mapToInt(Askers::count)
                                    .sum())
                    .put("eventsPerSecond", all.begun(Wait.EVENT) / seconds)
                    .put("eventsChecked", eventsChecked);
            percentiles(fences.putObject("eventMs"), Wait.EVENT);
        }
        Stretch overload = city.traits().overload();
        if (overload != null) {
            putOverload(json.putObject("overload"), overload);
        }
        if (plan.scenario() == Scenario.MIXED) {
            city.traits().describe().forEach(json.putArray("drew")::add);
        }
        return json;
    }

    private void putWaits(ObjectNode json) {
        ObjectNode freshness = percentiles(json.putObject("freshnessMs"), Wait.FRESHNESS);
        put(freshness, "worstWindowP99", worstWindowP99());
        put(freshness, "hottestP99", all.percentileMs(Wait.HOTTEST_FRESHNESS, 99));
        percentiles(json.putObject("ackMs"), Wait.ACK);
        percentiles(json.putObject("firstAnswerMs"), Wait.FIRST_ANSWER);
        percentiles(json.putObject("oneShotMs"), Wait.ONE_SHOT);
        if (all.begun(Wait.STADIUM_FRESHNESS) > 0) {
            ObjectNode stadium = json.putObject("stadium");
            percentiles(stadium.putObject("freshnessMs"), Wait.STADIUM_FRESHNESS);
            percentiles(stadium.putObject("firstAnswerMs"), Wait.STADIUM_FIRST_ANSWER);
            percentiles(stadium.putObject("oneShotMs"), Wait.STADIUM_ONE_SHOT);
        }
        Span run = timeline.between(0, to);
        if (run.begun(Wait.LARGE_FIRST_ANSWER) > 0) {
            put(json, "slowestDistrictMs", run.percentileMs(Wait.LARGE_FIRST_ANSWER, 100));
        }
    }

    /** The measured time, less the stretches in which the waits are not due. */
    private Waits judged() {
        Stretch overload = city.traits().overload();
        Stretch start = new Stretch(0, from == 0 ? START_GRACE_SECONDS : 0);
        Stretch burst =
                overload == null ? start : new Stretch(overload.from(), overload.until() + OVERLOAD_GRACE_SECONDS);
        return new Waits(timeline, from, to, start, burst);
    }

    private void putJudgement(ObjectNode json) {
        List<String> missed = judged().missed();
        json.put("meetsWaits", missed.isEmpty());
        missed.forEach(json.putArray("missedWaits")::add);
        Waits waits = new Waits(timeline, from, to);
        put(json, "waitsMetFromMs", millisAfter(from, waits.metFrom(from, Limit.ALL)));
        put(json, "freshFromMs", millisAfter(from, waits.metFrom(from, Limit.OF_FRESHNESS)));
        ArrayNode stale = json.putArray("stalePerMilleByTenth");
        waits.lateShares(Limit.STALE_SHARE).forEach(share -> stale.add((int) Math.ceil(1000 * share)));
        ArrayNode unapplied = json.putArray("unappliedPerMilleByTenth");
        waits.lateShares(Limit.APPLIED).forEach(share -> unapplied.add((int) Math.ceil(1000 * share)));
        ArrayNode trouble = json.putArray("troubleMs");
        for (Stretch stretch : waits.trouble()) {
            trouble.addArray()
                    .add(Math.round(1000 * (stretch.from() - from)))
                    .add(Math.round(1000 * (stretch.until() - from)));
        }
    }

    private static OptionalDouble millisAfter(double start, OptionalDouble time) {
        return time.stream().map(at -> 1000 * Math.max(0, at - start)).findFirst();
    }

    /** Holds what the run measured against the rule for a fair load. */
    private void putFairness(ObjectNode json) {
        Map<Fairness, Long> measured = new EnumMap<>(Fairness.class);
        measured.put(Fairness.OBJECTS, (long) city.fleet().size());
        measured.put(Fairness.UPDATES_PER_SECOND, all.begun(Wait.ACK) / seconds);
        measured.put(Fairness.UPDATES_IN_100_MS, judged().mostWritesInATenth());
        measured.put(Fairness.QUERIES, mostInASecond(Count.QUERY_MICROS));
        measured.put(Fairness.MEMBERS, mostInASecond(Count.MEMBER_MICROS));
        measured.put(Fairness.CHANGES_PER_SECOND, all.get(Count.CHANGES) / seconds);
        ArrayNode over = JsonNodeFactory.instance.arrayNode();
        measured.forEach((rule, value) -> {
            json.put(rule.field, value);
            if (value > rule.most(plan)) {
                over.add(rule.field);
            }
        });
        json.put("fair", over.isEmpty()).set("over", over);
    }

    private long mostInASecond(Count micros) {
        return Math.round(IntStream.range(from, to)
                        .mapToLong(second -> timeline.at(second).get(micros))
                        .max()
                        .orElse(0)
                / 1e6);
    }

    /** Tries the windows that start at every second. */
    private OptionalDouble worstWindowP99() {
        double worst = 0;
        for (int start = from; start <= Math.max(from, to - Waits.WINDOW_SECONDS); start++) {
            Span window = timeline.between(start, Math.min(to, start + Waits.WINDOW_SECONDS));
            worst = Math.max(worst, window.percentileMs(Wait.FRESHNESS, 99).orElse(Double.POSITIVE_INFINITY));
        }
        return Double.isFinite(worst) ? OptionalDouble.of(worst) : OptionalDouble.empty();
    }

    private static void putWrites(ObjectNode json, Span span) {
        json.put("due", span.begun(Wait.ACK))
                .put("applied", span.get(Count.APPLIED))
                .put("others", span.get(Count.OTHER_WRITES))
                .put("refused", span.get(Count.REFUSED))
                .put("unknown", span.get(Count.UNKNOWN))
                .put("superseded", span.get(Count.SUPERSEDED))
                .put("unsent", span.get(Count.UNSENT));
    }

    private void putCosts(ObjectNode json) {
        json.put("serverCores", round(all.serverRate(Count.SERVER_CPU_MICROS) / 1e6))
                .put("serverResidentMb", all.get(Count.RESIDENT_BYTES) / 1_000_000)
                .put("messagesPerSecond", Math.round(all.serverRate(Count.SERVER_MESSAGES)))
                .put("clientCores", cores(Count.CLIENT_CPU_MICROS))
                .put("clientLibraryCores", cores(Count.LIBRARY_CPU_MICROS));
        put(json, "generatorLagP99Ms", all.percentileMs(Wait.GENERATOR_LAG, 99));
        put(json, "longestGeneratorLagMs", all.percentileMs(Wait.GENERATOR_LAG, 100));
        put(json, "longestAskerLagMs", all.percentileMs(Wait.ASKER_LAG, 100));
        ClientLimits.put(json, timeline, from, to);
    }

    private void putOverload(ObjectNode json, Stretch overload) {
        if (plan.scenario() == Scenario.OVERLOAD) {
            json.put("burst", plan.burst());
        }
        int start = (int) overload.from();
        int end = (int) Math.ceil(overload.until());
        putPhase(json.putObject("before"), from, start);
        putPhase(json.putObject("during"), start, end);
        putPhase(json.putObject("after"), end, to);
        Waits waits = new Waits(timeline, from, to);
        put(json, "freshAgainMs", millisAfter(overload.until(), waits.metFrom(overload.until(), Limit.OF_FRESHNESS)));
        put(json, "waitsAgainMs", millisAfter(overload.until(), waits.metFrom(overload.until(), Limit.ALL)));
    }

    private void putPhase(ObjectNode json, int start, int end) {
        Span phase = timeline.between(start, end);
        json.put("updatesPerSecond", phase.get(Count.APPLIED) / Math.max(1, end - start))
                .put("staleShare", phase.staleShare())
                .put("serverResidentMb", phase.get(Count.RESIDENT_BYTES) / 1_000_000);
        put(json, "freshnessP99", phase.percentileMs(Wait.FRESHNESS, 99));
        putWrites(json, phase);
    }

    private ObjectNode percentiles(ObjectNode json, Wait wait) {
        put(json, "p50", all.percentileMs(wait, 50));
        put(json, "p99", all.percentileMs(wait, 99));
        put(json, "p999", all.percentileMs(wait, 99.9));
        return json.put("samples", all.begun(wait));
    }

    private static void put(ObjectNode json, String name, OptionalDouble millis) {
        millis.ifPresentOrElse(value -> json.put(name, round(value)), () -> json.putNull(name));
    }

    private double cores(Count cpuMicros) {
        return round(all.get(cpuMicros) / 1e6 / seconds);
    }

    static double round(double value) {
        return Math.round(value * 100) / 100.0;
    }
}
