package io.starling.cluster.maps;

import io.starling.cluster.state.Configuration;
import io.starling.cluster.wire.MapEntry;
import io.starling.cluster.wire.MapFile;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.MapSpread;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** The leader's part: tells the members where to fetch the files that they lack, and grants wishes. */
public final class MapPlanner {
    /** So the holders triple with each fetch, and none has its link filled. */
    private static final int TAKERS_PER_HOLDER = 2;
    /** Each taker gets another source this often, so that one bad link or file stops nobody. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Configuration configuration;
    private final Function<String, MapReport> reports;
    private final Map<Long, Spread> spreads = new LinkedHashMap<>();
    private long knownToAll;

    private record Member(String name, NodeRecord node, MapReport report) {
        boolean holds(MapFile file) {
            return report.getHeldList().contains(file.getHash());
        }

        boolean hasTrouble() {
            return !report.getTrouble().isEmpty();
        }
    }

    private record Spread(
            MapSpread.Builder told, List<Member> holders, List<Member> lacking, Map<String, String> sources) {}

    /** @param reports gives what a member last said, which is empty for one that has not been heard */
    public MapPlanner(Configuration configuration, Function<String, MapReport> reports) {
        this.configuration = configuration;
        this.reports = reports;
    }

    public void plan(Reconfiguration.Builder change, long snapshot, long nowNanos) {
        spreads.clear();
        var catalog = new Catalog(configuration.maps());
        List<Member> members = configuration.members().stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .map(node -> new Member(Configuration.name(node), node, reports.apply(Configuration.name(node))))
                .toList();
        knownToAll = members.stream()
                .mapToLong(member -> member.report.getVersion())
                .min()
                .orElse(0);
        catalog.maps().forEach(entry -> spread(entry.getFile(), members, nowNanos));
        spreads.values().removeIf(spread -> spread.lacking.isEmpty());

        Optional<MapReport> newest =
                members.stream().map(Member::report).max(Comparator.comparingLong(MapReport::getVersion));
        if (newest.isPresent() && newest.get().getVersion() > catalog.version()) {
            catalog = newest.get().hasCatalog() ? new Catalog(newest.get().getCatalog()) : catalog;
        } else {
            for (Member member : members) {
                for (MapEntry wish : member.report.getWishesList()) {
                    catalog = mayGrant(wish, catalog, members, nowNanos) ? catalog.with(wish, snapshot) : catalog;
                }
            }
        }
        if (catalog.version() > configuration.maps().getVersion()) {
            change.setMaps(catalog.stored());
        }
    }

    /** Empty for as long as there has been nothing to say. */
    public Optional<MapOrders> ordersFor(String node) {
        long version = configuration.maps().getVersion();
        if (version == 0 && spreads.isEmpty()) {
            return Optional.empty();
        }
        var orders = MapOrders.newBuilder().setVersion(version).setKnownToAll(knownToAll);
        if (reports.apply(node).getVersion() < version) {
            orders.setCatalog(configuration.maps());
        }
        spreads.values()
                .forEach(spread -> orders.addSpreads(spread.told.setSource(spread.sources.getOrDefault(node, ""))));
        return Optional.of(orders.build());
    }

    /** For a node of which no plan has spoken yet. Without any orders it would take it that there are no maps. */
    public static Optional<MapOrders> beforeAnyPlan(Configuration configuration) {
        return configuration.maps().getVersion() == 0
                ? Optional.empty()
                : Optional.of(MapOrders.newBuilder().setPending(true).build());
    }

    /** Whether the member has a map that fewer than two of those that stay have. */
    public boolean needs(String node) {
        return spreads.values().stream()
                .anyMatch(spread -> spread.holders.stream().anyMatch(holder -> holder.name.equals(node))
                        && spread.holders.stream().filter(MapPlanner::stays).count() < 2
                        && spread.lacking.stream().anyMatch(MapPlanner::stays));
    }

    /** For the status, each as a line of its map's space. */
    public List<String> problems() {
        return new Catalog(configuration.maps())
                .maps()
                .flatMap(entry -> Stream.ofNullable(spreads.get(entry.getFile().getHash()))
                        .flatMap(spread -> problem(entry.getName(), spread).stream())
                        .map(line -> SpacePrefix.line(entry.getSpace(), line)))
                .toList();
    }

    private static Optional<String> problem(String map, Spread spread) {
        if (spread.told.getLost()) {
            return Optional.of("No running node has the map " + map + ". Put it again with `starling maps put`.");
        }
        return spread.lacking.stream()
                .filter(Member::hasTrouble)
                .findFirst()
                .map(member -> member.name + " lacks the map " + map + ": " + member.report.getTrouble() + ".");
    }

    private boolean mayGrant(MapEntry wish, Catalog catalog, List<Member> members, long nowNanos) {
        if (!catalog.isOpenTo(wish) || catalog.refusal(wish).isPresent()) {
            return false;
        } else if (!wish.hasFile()) {
            return true;
        }
        Spread spread = spread(wish.getFile(), members, nowNanos);
        if (!spread.lacking.stream().allMatch(Member::hasTrouble)) {
            return false;
        }
        List<NodeRecord> staying = configuration.members().stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .toList();
        List<NodeRecord> holders = spread.holders.stream()
                .filter(MapPlanner::stays)
                .map(Member::node)
                .toList();
        boolean safe =
                holders.size() >= Math.min(2, staying.size()) && machines(holders) >= Math.min(2, machines(staying));
        if (!safe) {
            spread.lacking.stream()
                    .findFirst()
                    .ifPresent(member -> spread.told.setRefusal("Two disks must have the map, and " + member.name
                            + " cannot take it: " + member.report.getTrouble() + "."));
        }
        return safe;
    }

    private Spread spread(MapFile file, List<Member> members, long nowNanos) {
        return spreads.computeIfAbsent(file.getHash(), hash -> {
            List<Member> holders = new ArrayList<>();
            List<Member> lacking = new ArrayList<>();
            members.forEach(member -> (member.holds(file) ? holders : lacking).add(member));
            lacking.sort(Comparator.comparing(Member::hasTrouble));
            Map<String, String> sources = new HashMap<>();
            for (int i = 0; i < Math.min(lacking.size(), TAKERS_PER_HOLDER * holders.size()); i++) {
                sources.put(
                        lacking.get(i).name,
                        holders.get(Math.floorMod(i + nowNanos / TURN_NANOS, holders.size())).name);
            }
            var told = MapSpread.newBuilder()
                    .setFile(file)
                    .setLost(holders.isEmpty() && lacking.stream().allMatch(member -> member.report.getRead()))
                    .setLacking(lacking.size());
            return new Spread(told, holders, lacking, sources);
        });
    }

    private static boolean stays(Member member) {
        return member.node.getDrain() != NodeRecord.Drain.FULL;
    }

    private static long machines(List<NodeRecord> nodes) {
        return nodes.stream().map(NodeRecord::getMachine).distinct().count();
    }
}
