package io.starling.cluster.maps;

import io.starling.cluster.env.Level;
import io.starling.cluster.env.MapNames;
import io.starling.cluster.maps.Copies.Member;
import io.starling.cluster.state.Configuration;
import io.starling.cluster.state.Place;
import io.starling.cluster.wire.MapEntry;
import io.starling.cluster.wire.MapFile;
import io.starling.cluster.wire.MapOrders;
import io.starling.cluster.wire.MapReport;
import io.starling.cluster.wire.MapSpread;
import io.starling.cluster.wire.NodeRecord;
import io.starling.cluster.wire.Reconfiguration;
import io.starling.cluster.wire.Region;
import io.starling.cluster.wire.RegionRecord;
import io.starling.model.SpacePrefix;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The leader's part: tells the members where to fetch the files that they lack, grants wishes, and says what is short of copies. */
public final class MapPlanner {
    /** So the holders triple with each fetch, and none has its link filled. */
    private static final int TAKERS_PER_HOLDER = 2;
    /** Each taker gets another source this often, so that one bad link or file stops nobody. */
    private static final long TURN_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Configuration configuration;
    private final Function<String, MapReport> reports;
    private final Map<Long, Spread> spreads = new LinkedHashMap<>();

    /** The versions of the catalog that a gateway's lease may still be without. */
    private final ArrayDeque<Seen> recent = new ArrayDeque<>();

    private long pastAllLeases;
    private long knownToAll;

    private record Spread(MapSpread.Builder told, Copies copies, Map<String, String> sources) {}

    private record Seen(long version, long nanos) {}

    /** @param reports gives what a member last said, which is empty for one that has not been heard */
    public MapPlanner(Configuration configuration, Function<String, MapReport> reports) {
        this.configuration = configuration;
        this.reports = reports;
    }

    public void plan(Reconfiguration.Builder change, long snapshot, long nowNanos) {
        spreads.clear();
        var catalog = new Catalog(configuration.maps());
        List<Member> members = answering();
        reviewKnown(nowNanos);
        catalog.maps().forEach(entry -> spread(entry.getFile(), members, nowNanos));
        spreads.values().removeIf(spread -> spread.copies.lacking().isEmpty());

        // A recovery that release 0.8.0 has drawn up leaves the catalog to its first leader.
        Optional<MapReport> newest = members.stream()
                .map(Member::report)
                .filter(report -> configuration.level() < Level.EIGHT)
                .max(Comparator.comparingLong(MapReport::getVersion));
        if (newest.isPresent() && newest.get().getVersion() > catalog.version()) {
            catalog = newest.get().hasCatalog() ? new Catalog(newest.get().getCatalog()) : catalog;
        } else {
            for (Member member : members) {
                for (MapEntry wish : member.report().getWishesList()) {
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

    /** Whether the member has a map of which those that stay have too few copies. They need not wait for a third that cannot come. */
    public boolean needs(String node) {
        return copies().filter(
                        copies -> copies.holders().stream().map(Member::name).anyMatch(node::equals))
                .anyMatch(copies -> copies.isShortOf(
                        copies.lacking().stream().filter(Member::stays).anyMatch(copies::isAwaited)
                                ? Copies.WANTED
                                : Copies.LEAST));
    }

    /** Whether the member has a map that none of these others has, or is going to get. */
    public boolean hasMapBeyond(NodeRecord member, List<NodeRecord> others) {
        List<Member> heirs = others.stream()
                .map(node -> new Member(node, reports.apply(Configuration.name(node))))
                .toList();
        List<Long> held = reports.apply(Configuration.name(member)).getHeldList();
        return new Catalog(configuration.maps())
                .maps()
                .filter(entry -> held.contains(entry.getFile().getHash()))
                .map(entry -> Copies.of(entry.getFile(), heirs))
                .anyMatch(copies ->
                        copies.holders().isEmpty() && copies.lacking().stream().noneMatch(copies::isAwaited));
    }

    /** Whether the member has yet to read or fetch a map that it can get. */
    public boolean isFetching(NodeRecord node) {
        var member = new Member(node, reports.apply(Configuration.name(node)));
        return new Catalog(configuration.maps())
                .maps()
                .map(entry -> Copies.of(entry.getFile(), List.of(member)))
                .anyMatch(own -> own.holders().isEmpty()
                        && own.isAwaited(member)
                        && !Copies.of(own.file(), answering()).isLost());
    }

    /** The hashes of the maps that the member did not have at its last report. */
    public Set<Long> lackedBy(String node) {
        List<Long> held = reports.apply(node).getHeldList();
        return configuration.maps().getEntriesList().stream()
                .filter(MapEntry::hasFile)
                .map(entry -> entry.getFile().getHash())
                .filter(hash -> !held.contains(hash))
                .collect(Collectors.toSet());
    }

    /** Whether some map is short of copies, and has one to make them from. */
    public boolean isRepairing() {
        return copies().anyMatch(copies -> !copies.isLost() && copies.isShortOf(Copies.WANTED));
    }

    /** For the status, each as a line of its map's space. */
    public List<String> problems() {
        List<Member> members = answering();
        return new Catalog(configuration.maps())
                .maps()
                .flatMap(entry -> problem(entry.getName(), Copies.of(entry.getFile(), members)).stream()
                        .map(line -> SpacePrefix.line(entry.getSpace(), line)))
                .toList();
    }

    private static Optional<String> problem(String map, Copies copies) {
        if (copies.isLost()) {
            return Optional.of("No running node has the map " + map + ". Put it again with `starling maps put`.");
        } else if (copies.troubled().isPresent()) {
            return copies.troubled()
                    .map(member -> member.name() + " lacks the map " + map + ": " + copies.troubleOf(member) + ".");
        }
        return copies.isShortOf(Copies.WANTED)
                ? Optional.of("The map " + map + " has too few copies, until more nodes have read or fetched it.")
                : Optional.empty();
    }

    /** As the reports are now. The last plan may be from before a disk was lost. */
    private Stream<Copies> copies() {
        List<Member> members = answering();
        return new Catalog(configuration.maps()).maps().map(entry -> Copies.of(entry.getFile(), members));
    }

    private List<Member> answering() {
        return configuration.members().stream()
                .filter(node -> node.getHealth() != NodeRecord.Health.SILENT)
                .map(node -> new Member(node, reports.apply(Configuration.name(node))))
                .toList();
    }

    /** A silent member may still be answering its callers, until its lease ends. */
    private void reviewKnown(long nowNanos) {
        long version = configuration.maps().getVersion();
        if (version > (recent.isEmpty() ? pastAllLeases : recent.getLast().version)) {
            recent.add(new Seen(version, nowNanos));
        }
        while (!recent.isEmpty() && nowNanos - recent.getFirst().nanos > MapNames.LEASE_NANOS) {
            pastAllLeases = recent.removeFirst().version;
        }
        knownToAll = configuration.members().stream()
                .mapToLong(node -> Math.max(
                        reports.apply(Configuration.name(node)).getVersion(),
                        node.getHealth() == NodeRecord.Health.SILENT ? pastAllLeases : 0))
                .min()
                .orElse(0);
    }

    private boolean mayGrant(MapEntry wish, Catalog catalog, List<Member> members, long nowNanos) {
        if (configuration.awaitsSecondDisk()
                || !catalog.isOpenTo(wish)
                || catalog.refusal(wish).isPresent()) {
            return false;
        } else if (!wish.hasFile()) {
            return true;
        }
        Spread spread = spread(wish.getFile(), members, nowNanos);
        Copies copies = spread.copies;
        if (copies.lacking().stream().anyMatch(copies::isAwaited)) {
            return false;
        }
        // Silent members count here, so that a map is never acknowledged on one disk.
        List<NodeRecord> staying = configuration.members().stream()
                .filter(node -> node.getDrain() != NodeRecord.Drain.FULL)
                .toList();
        List<NodeRecord> holders = Copies.staying(copies.holders().stream());
        boolean safe = holders.size() >= Math.min(Copies.LEAST, staying.size())
                && Place.MACHINE.spanOf(holders) >= Math.min(Copies.LEAST, Place.MACHINE.spanOf(staying));
        if (!safe) {
            copies.troubled()
                    .ifPresent(member -> spread.told.setRefusal("Two disks must have the map, and " + member.name()
                            + " cannot take it: " + copies.troubleOf(member) + "."));
            return false;
        }
        // To put the same file again can only mend.
        Optional<Member> needed =
                catalog.entry(wish.getSpace(), wish.getName()).getFile().equals(wish.getFile())
                        ? Optional.empty()
                        : hostOfBoxWithout(copies);
        needed.ifPresent(member -> spread.told.setRefusal("Each region needs a host that has the map, and "
                + member.name() + " cannot take it: " + copies.troubleOf(member) + "."));
        return needed.isEmpty();
    }

    /** A member that lacks the file, and serves a box whose twins lack it too. */
    private Optional<Member> hostOfBoxWithout(Copies copies) {
        Set<String> holders = copies.holders().stream().map(Member::name).collect(Collectors.toSet());
        Set<String> needed = configuration.regions().stream()
                .map(RegionRecord::getRegion)
                .filter(region -> region.getPhase() == Region.Phase.SERVING)
                .collect(Collectors.groupingBy(
                        Region::getBounds,
                        Collectors.mapping(region -> region.getOwner().getNode(), Collectors.toSet())))
                .values()
                .stream()
                .filter(owners -> owners.stream().noneMatch(holders::contains))
                .flatMap(Set::stream)
                .collect(Collectors.toSet());
        return copies.lacking().stream()
                .filter(member -> needed.contains(member.name()))
                .findFirst();
    }

    private Spread spread(MapFile file, List<Member> members, long nowNanos) {
        return spreads.computeIfAbsent(file.getHash(), hash -> {
            Copies copies = Copies.of(file, members);
            List<Member> holders = copies.holders();
            List<Member> takers = copies.lacking().stream()
                    .sorted(Comparator.comparing(member -> !copies.isAwaited(member)))
                    .limit((long) TAKERS_PER_HOLDER * holders.size())
                    .toList();
            Map<String, String> sources = new HashMap<>();
            for (int i = 0; i < takers.size(); i++) {
                sources.put(
                        takers.get(i).name(),
                        holders.get(Math.floorMod(i + nowNanos / TURN_NANOS, holders.size()))
                                .name());
            }
            var told = MapSpread.newBuilder()
                    .setFile(file)
                    .setLost(copies.isLost())
                    .setLacking(copies.lacking().size());
            return new Spread(told, copies, sources);
        });
    }
}
