package io.starling.cluster.rescue;

import io.starling.api.v1.Downtime;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Env;
import io.starling.cluster.maps.InheritedMaps;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.SourceRegistry;
import io.starling.cluster.wire.CopyRemains;
import io.starling.cluster.wire.LedgerRemains;
import io.starling.cluster.wire.MapCatalog;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.NodeRemains;
import io.starling.cluster.wire.RaftIdentity;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.RegisteredSources;
import io.starling.cluster.wire.SourceRecord;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import io.starling.cluster.wire.Succession;
import io.starling.model.ClusterId;
import io.starling.model.SpacePrefix;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws up the cluster that the survivors are to be, once they are frozen. Its manager then spreads votes and copies. */
final class Successions {
    /** They must all start before the group serves, so they are few. */
    private static final int MOST_FOUNDERS = 3;

    private final Survey survey;
    private final Env env;

    Successions(Survey survey, Env env) {
        this.survey = survey;
        this.env = env;
    }

    Succession after(List<Long> former) {
        long cluster = env.random().nextLong() | 1;
        List<LedgerRemains> ledgers =
                survey.holders().stream().map(Survivor::ledger).toList();
        return Succession.newBuilder()
                .setPlan(survey.plan())
                .addAllFormer(Stream.concat(
                                survey.survivors.stream().flatMap(node -> node.agent().getFormerList().stream()),
                                former.stream())
                        .distinct()
                        .toList())
                .setGroup(group())
                .setState(state(cluster))
                .addAllSteps(IntStream.range(0, Shards.COUNT)
                        .mapToObj(shard ->
                                survey.best(shard).map(CopyRemains::getStep).orElse(-1L))
                        .toList())
                .setCatalogStep(ledgers.stream()
                        .mapToLong(LedgerRemains::getCatalogStep)
                        .max()
                        .orElse(0))
                .setCatalogFloor(ledgers.stream()
                        .mapToLong(LedgerRemains::getCatalogFloor)
                        .max()
                        .orElse(0))
                .setReport(survey.report().setClusterId(ClusterId.text(cluster)))
                .build();
    }

    private RaftIdentity.Builder group() {
        var group = RaftIdentity.newBuilder()
                .setGroup(env.random().nextLong() | 1)
                .setRecovered(true)
                .addAllGivenUp(survey.goneVoters());
        members()
                .filter(NodeRecord::getMayVote)
                .limit(MOST_FOUNDERS)
                .forEach(node -> group.getFoundersBuilder()
                        .addVotersBuilder()
                        .setNode(Configuration.name(node))
                        .setId(env.random().nextLong() | 1));
        return group;
    }

    private StateImage.Builder state(long cluster) {
        long step = survey.lastStep() + 1;
        long snapshot = Snapshots.next(survey.lastSnapshot(), timeNow());
        Reconfiguration.Builder configuration = configuration(cluster);
        Stream<MapCatalog> catalogs = Stream.concat(
                Stream.of(survey.state.configuration().maps()),
                survey.survivors.stream().map(node -> node.agent().getMaps()));
        InheritedMaps.of(catalogs, lastSpace(), snapshot).ifPresent(configuration::setMaps);
        var entry = StateEntry.newBuilder()
                .setNumber(step)
                .setSnapshot(snapshot)
                .setCommit(survey.state.commit().toBuilder()
                        .clearWriters()
                        .setStored(step)
                        .setKept(step))
                .addAllSources(sources())
                .setReconfiguration(configuration);
        return StateImage.newBuilder()
                .setEntry(entry)
                .setVersion(1)
                .addDowntimes(
                        Downtime.newBuilder().setFrom(survey.lastSnapshot()).setTo(snapshot));
    }

    /** The log may be older than what some survivor was told. */
    private List<SourceRecord> sources() {
        SourceRegistry registry = survey.state.sources().copy();
        survey.survivors.stream()
                .map(node -> node.agent().getSources())
                .filter(told -> told.getSnapshot() > survey.state.snapshot())
                .max(Comparator.comparingLong(RegisteredSources::getSnapshot))
                .ifPresent(registry::registerOnly);
        int lastSpace = lastSpace();
        return registry.whole().stream()
                .filter(source -> SpacePrefix.spaceOf(source.getName()) <= lastSpace)
                .toList();
    }

    /** Those with higher numbers are lost, and leave their numbers to the next new ones. */
    private int lastSpace() {
        return survey.cataloguer().map(node -> node.ledger().getLastSpace()).orElse(SpacePrefix.DEFAULT);
    }

    /** The lost nodes may have made snapshots until now, and the new ones must come after those. */
    private long timeNow() {
        List<NodeRemains> agents =
                survey.survivors.stream().map(Survivor::agent).toList();
        long[] walls =
                agents.stream().mapToLong(NodeRemains::getWallMicros).sorted().toArray();
        return agents.stream()
                .mapToLong(NodeRemains::getTime)
                .filter(kept -> kept != 0)
                .max()
                .orElse(walls[(walls.length - 1) / 2]
                        + Math.max(0, survey.state.commit().getClockGapMicros()));
    }

    private Reconfiguration.Builder configuration(long cluster) {
        List<String> able = members()
                .filter(NodeRecord::getMayKeepCopies)
                .map(Configuration::name)
                .toList();
        // An empty shard begins where the fences are.
        List<String> homes = survey.holders().isEmpty()
                ? able
                : survey.holders().stream().map(Survivor::name).toList();
        var all = Reconfiguration.newBuilder()
                .setCluster(cluster)
                .setLevel(env.level().onward())
                .setSolo(able.size() == 1)
                .setSurvivor(able.size() == 1 && !survey.state.configuration().hasOneDisk())
                .addAllJoined(members().toList());
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            List<String> keepers = survey.holdersNewestFirst(shard);
            all.addShardsBuilder()
                    .setNumber(shard)
                    .getShardBuilder()
                    .addAllReplicas(keepers.isEmpty() ? List.of(homes.get(shard % homes.size())) : keepers);
        }
        return all;
    }

    private Stream<NodeRecord> members() {
        return survey.survivors.stream().map(node -> node.agent().getNode());
    }
}
