package io.starling.cluster.spaces;

import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceUse;
import io.starling.cluster.env.Freshness;
import io.starling.cluster.env.Meters;
import io.starling.cluster.wire.Cut;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Each space's use and limits as metrics. Every gateway gives those of the whole cluster. */
final class SpaceMeters {
    private final Meters meters;
    private final Consumer<Map<String, Double>> behind;
    private final List<Consumer<List<Space>>> gauges = new ArrayList<>();

    SpaceMeters(Meters meters) {
        this.meters = meters;
        behind = meters.gauges("space_behind", "1 while a space is stale for its own sources or limits.", "space");
        use("ids", "A space's ids, with those that are gone but not forgotten.", SpaceUse::getIds);
        use("writes_per_second", "A space's writes.", SpaceUse::getWritesPerSecond);
        use("standing_queries", "A space's standing queries.", SpaceUse::getStandingQueries);
        use("fences", "A space's fences.", SpaceUse::getFences);
        use(
                "refusals_per_second",
                "Writes and watches that a space's limits turn away.",
                SpaceUse::getRefusalsPerSecond);
        add("ids_limit", "A space's maxIds.", Space::hasMaxIds, Space::getMaxIds);
        add(
                "writes_per_second_limit",
                "A space's writesPerSecond.",
                Space::hasWritesPerSecond,
                Space::getWritesPerSecond);
        add(
                "standing_queries_limit",
                "A space's standingQueries.",
                Space::hasStandingQueries,
                Space::getStandingQueries);
    }

    void record(Collection<Account> accounts, Cut cut, long nowNanos) {
        List<Space> spaces = accounts.stream().map(Account::describe).toList();
        behind.accept(accounts.stream()
                .collect(Collectors.toMap(
                        Account::name,
                        account -> nowNanos - cut.getWatermarkNanosOrDefault(account.number, nowNanos)
                                        > Freshness.PROMISED_NANOS
                                ? 1.0
                                : 0.0)));
        gauges.forEach(gauge -> gauge.accept(spaces));
    }

    private void use(String name, String help, ToLongFunction<SpaceUse> value) {
        add(name, help, space -> true, space -> value.applyAsLong(space.getUse()));
    }

    private void add(String name, String help, Predicate<Space> has, ToLongFunction<Space> value) {
        Consumer<Map<String, Double>> gauge = meters.gauges("space_" + name, help, "space");
        gauges.add(spaces -> gauge.accept(spaces.stream().filter(has).collect(Collectors.toMap(Space::getName, space ->
                (double) value.applyAsLong(space)))));
    }
}
