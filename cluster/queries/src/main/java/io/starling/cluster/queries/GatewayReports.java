package io.starling.cluster.queries;

import com.google.common.collect.Maps;
import io.starling.api.v1.DearQuery;
import io.starling.api.v1.GatewayStatus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.queries.hosts.Hosts;
import io.starling.cluster.queries.plans.Plans;
import io.starling.cluster.timeline.Causes;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.Report;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.DoubleConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a gateway's actors last said of themselves. The first sums that up for the node's agent and its metrics. */
final class GatewayReports {
    /** One actor's end. */
    final class Reporter {
        private final Env env;
        private final int actor;
        private final DoubleConsumer querySeconds;
        private final DoubleConsumer staleQuerySeconds;
        private final Map<String, DoubleConsumer> secondsByCause;
        private final @Nullable GatewayMeters meters;

        private Reporter(Env env, int actor) {
            this.env = env;
            this.actor = actor;
            querySeconds =
                    env.meters().counter("query_seconds_total", "The time that standing queries have stood, summed.");
            staleQuerySeconds =
                    env.meters().counter("stale_query_seconds_total", "The part of that time that they were stale.");
            secondsByCause = Maps.toMap(
                    Causes.ALL,
                    cause -> env.meters()
                            .counter(
                                    "stale_cause_seconds_total",
                                    "The time that standing queries were stale, by cause.",
                                    Map.of("cause", cause)));
            meters = actor == 0 ? new GatewayMeters(env.meters()) : null;
        }

        /** @param readers of fences' events, which count as streams in the status */
        void report(GatewayStatus own, int readers, Map<String, Integer> staleByCause, double seconds) {
            querySeconds.accept(own.getQueries() * seconds);
            staleByCause.forEach((cause, queries) -> {
                staleQuerySeconds.accept(queries * seconds);
                Objects.requireNonNull(secondsByCause.get(cause)).accept(queries * seconds);
            });
            byActor.set(actor, own);
            if (meters != null) {
                GatewayStatus.Builder all = sum();
                meters.record(all.build());
                all.setStreams(all.getStreams() + readers);
                env.send(
                        new Address(env.self().node(), Address.AGENT),
                        Envelope.newBuilder()
                                .setReport(Report.newBuilder().setQueries(all))
                                .build());
            }
        }
    }

    private final AtomicReferenceArray<GatewayStatus> byActor;

    GatewayReports(int actors) {
        byActor = new AtomicReferenceArray<>(actors);
        IntStream.range(0, actors).forEach(actor -> byActor.set(actor, GatewayStatus.getDefaultInstance()));
    }

    Reporter reporter(Env env, int actor) {
        return new Reporter(env, actor);
    }

    /** Any thread may ask. */
    int queriesOf(int actor) {
        return byActor.get(actor).getQueries();
    }

    private GatewayStatus.Builder sum() {
        List<GatewayStatus> all =
                IntStream.range(0, byActor.length()).mapToObj(byActor::get).toList();
        // An actor without queries has nothing that could be old.
        int ageMs = all.stream()
                .filter(each -> each.getQueries() > 0)
                .mapToInt(GatewayStatus::getAgeMs)
                .max()
                .orElse(all.get(0).getAgeMs());
        return GatewayStatus.newBuilder()
                .setStreams(sum(all, GatewayStatus::getStreams))
                .setQueries(sum(all, GatewayStatus::getQueries))
                .setBorderQueries(sum(all, GatewayStatus::getBorderQueries))
                .setLateQueries(sum(all, GatewayStatus::getLateQueries))
                .setSlowStreams(sum(all, GatewayStatus::getSlowStreams))
                .setRestingQueries(sum(all, GatewayStatus::getRestingQueries))
                .setAgeMs(ageMs)
                .setBusy(all.stream().mapToDouble(GatewayStatus::getBusy).max().orElseThrow())
                .addAllUnreachableHosts(hosts(all, GatewayStatus::getUnreachableHostsList))
                .addAllSlowHosts(hosts(all, GatewayStatus::getSlowHostsList))
                .addAllDearest(join(all, GatewayStatus::getDearestList)
                        .sorted(Comparator.comparingDouble(DearQuery::getBusy).reversed())
                        .limit(Plans.MOST_NAMED)
                        .toList());
    }

    private static int sum(List<GatewayStatus> all, ToIntFunction<GatewayStatus> count) {
        return all.stream().mapToInt(count).sum();
    }

    private static List<String> hosts(List<GatewayStatus> all, Function<GatewayStatus, List<String>> names) {
        return join(all, names).distinct().limit(Hosts.MOST_NAMED).toList();
    }

    private static <T> Stream<T> join(List<GatewayStatus> all, Function<GatewayStatus, List<T>> items) {
        return all.stream().map(items).flatMap(List::stream);
    }
}
