package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DearQuery;
import io.starling.api.v1.FenceStatus;
import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.HostStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.RegionStatus;
import io.starling.api.v1.ShardStatus;
import io.starling.cluster.manager.GatewayProblems;
import io.starling.model.BadInput;
import io.starling.model.Printable;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cluster's status for a person on call: first what is late and whose doing it is, then the tables. */
final class StatusReport {
    /** Half of what the freshness promise allows. */
    private static final int LATE_MS = 250;

    private static final String SERVING = "serving";
    private static final String DOWN = "down";

    private final ClusterStatus cluster;
    private final int mostRows;
    private final StringBuilder text = new StringBuilder();

    StatusReport(ClusterStatus cluster, int mostRows) {
        this.cluster = cluster;
        this.mostRows = mostRows;
    }

    String text() {
        if (cluster.getOneSpace()) {
            findings("Space:       ", problems(), "nothing is late");
            spaces();
            forwarders();
            return text.toString();
        }
        verdict();
        summary();
        upgrade();
        table(
                "nodes",
                "NODE|ROLES|PLACE|STATE|COPIES|REGIONS|BUSY|BEHIND|MEMORY|RELEASE",
                Stream.concat(
                        cluster.getLostList().stream().map(node -> nodeRow(node, DOWN)),
                        cluster.getNodesList().stream()
                                .sorted(Comparator.comparing(StatusReport::isWell))
                                .map(node -> nodeRow(node, state(node)))),
                Function.identity());
        table(
                "gateways",
                "GATEWAY|STREAMS|SLOW|QUERIES|ON BORDERS|LATE|AGE",
                cluster.getNodesList().stream().filter(StatusReport::isGatewayInUse),
                StatusReport::gatewayRow);
        spaces();
        FenceStatus fences = cluster.getFences();
        if (fences.getFences() + fences.getEventBytes() > 0) {
            text.append("%n%,d fences. Their events take up to %,d MB on a node.%n"
                    .formatted(fences.getFences(), (fences.getEventBytes() + 999_999) / 1_000_000));
        }
        forwarders();
        List<Dear> dearest = cluster.getNodesList().stream()
                .flatMap(node ->
                        node.getGateway().getDearestList().stream().map(query -> new Dear(node.getApi(), query)))
                .sorted(Comparator.comparingDouble(dear -> -dear.query.getBusy()))
                .toList();
        if (!dearest.isEmpty()) {
            table("queries", "DEAREST QUERY|GATEWAY|BUSY|STATE", dearest.stream(), Dear::row);
        }
        table(
                "regions",
                "REGION|OWNER|THREAD|PHASE|OBJECTS|QUERIES|BUSY|WEST,SOUTH,EAST,NORTH",
                cluster.getRegionsList().stream()
                        .sorted(Comparator.comparing(StatusReport::isServing)
                                .thenComparing(RegionStatus::getBusy, Comparator.reverseOrder())),
                StatusReport::regionRow);
        return text.toString();
    }

    private void spaces() {
        if (cluster.getSpacesCount() > 0) {
            table("spaces", SpacesCommand.HEADINGS, cluster.getSpacesList().stream(), SpacesCommand::row);
        }
    }

    private void forwarders() {
        FenceStatus fences = cluster.getFences();
        if (fences.getForwardersCount() > 0) {
            table(
                    "forwarders",
                    "FORWARDER|CHANNEL|BEHIND",
                    fences.getForwardersList().stream(),
                    each -> List.of(
                            SpacesCommand.named(each.getSpace(), each.getName()),
                            each.getChannel(),
                            each.getBehindMs() / 1000 + " s"));
        }
    }

    private record Dear(String gateway, DearQuery query) {
        List<String> row() {
            String state = query.getResting().isEmpty() ? "served" : "set aside: " + query.getResting();
            String others =
                    query.getOthersLikeIt() == 0 ? "" : " and about %,d like it".formatted(query.getOthersLikeIt());
            String busy = query.getBusy() == 0
                    ? "-"
                    : query.getBusy() < 0.1 ? "%.2g%%".formatted(100 * query.getBusy()) : percent(query.getBusy());
            return List.of(
                    SpacesCommand.named(query.getSpace(), BadInput.quote(query.getName())) + others,
                    gateway,
                    busy,
                    state);
        }
    }

    /** What a node has yet to hand over. */
    static String holdings(ClusterStatus cluster, NodeStatus node) {
        return regionsOf(cluster, node) + " regions, " + copiesOf(cluster, node) + " ledger copies, "
                + node.getGateway().getStreams() + " streams" + (node.getVoter() ? " and a vote" : " and no vote");
    }

    /** A node of 0.8.0, as during an upgrade, gives the gateways' figures without their words. */
    List<String> problems() {
        return GatewayProblems.withOthers(cluster);
    }

    private void verdict() {
        List<String> theirs = new ArrayList<>();
        for (NodeStatus node : cluster.getNodesList()) {
            GatewayStatus gateway = node.getGateway();
            if (gateway.getSlowStreams() > 0) {
                theirs.add(
                        "At gateway " + node.getApi() + ", " + gateway.getSlowStreams() + " of " + gateway.getStreams()
                                + " subscribers read too slowly. They get merged changes, and delay nobody else.");
            }
        }
        findings("Cluster:     ", problems(), "healthy, and nothing is late");
        if (!cluster.getStopObstacle().isEmpty()) {
            text.append("Restarts:    stop no node now: " + cluster.getStopObstacle() + "\n");
        }
        findings("Subscribers: ", theirs, "all keep up");
        List<String> limited = cluster.getSpacesList().stream()
                .filter(space -> space.getUse().getRefusalsPerSecond() > 0)
                .map(space -> "The limits of the space " + space.getName() + " turn away "
                        + count(space.getUse().getRefusalsPerSecond()) + " writes and watches a second.")
                .toList();
        if (!limited.isEmpty()) {
            findings("Spaces:      ", limited, "");
        }
        List<String> shortages = cluster.getNodesList().stream()
                .flatMap(node -> node.getShortOfList().stream()
                        .map(resource -> "The " + resource.replace("cpu", "CPU") + " of " + node.getName()
                                + " is at its limit."))
                .toList();
        if (!shortages.isEmpty()) {
            findings("Resources:   ", shortages, "");
        }
    }

    private static boolean isGatewayInUse(NodeStatus node) {
        return !node.getApi().isEmpty()
                && (!node.getStandby() || node.getGateway().getStreams() > 0);
    }

    private void findings(String heading, List<String> findings, String allWell) {
        text.append(heading).append(findings.isEmpty() ? allWell : "TROUBLE").append('\n');
        findings.stream().limit(mostRows).forEach(finding -> text.append("  - " + Printable.text(finding) + "\n"));
        more(findings.size(), "findings");
    }

    private void summary() {
        Instant snapshot = Instant.EPOCH.plus(cluster.getSnapshot(), ChronoUnit.MICROS);
        Map<Integer, Long> shardsByCopies = cluster.getShardsList().stream()
                .collect(Collectors.groupingBy(ShardStatus::getCopies, TreeMap::new, Collectors.counting()));
        Map<String, Long> regionsByPhase = cluster.getRegionsList().stream()
                .collect(Collectors.groupingBy(RegionStatus::getPhase, TreeMap::new, Collectors.counting()));
        long ids =
                cluster.getShardsList().stream().mapToLong(ShardStatus::getIds).sum();
        boolean moving = !cluster.getRegionsList().stream().allMatch(StatusReport::isServing);
        text.append(String.format(
                Locale.ROOT,
                """
                Snapshot:    %s, one every %.0f ms (cluster %s)
                Ledger:      %,d ids; %s
                Regions:     %s; %s
                """,
                snapshot.truncatedTo(ChronoUnit.MILLIS),
                cluster.getPaceMicros() / 1000.0,
                cluster.getClusterId(),
                ids,
                list(shardsByCopies, copies -> "shards with " + copies + (copies == 1 ? " copy" : " copies")),
                list(regionsByPhase, phase -> phase),
                moving ? "the moves in progress head the table" : "none is moving"));
    }

    private void upgrade() {
        if (cluster.getNodesList().stream().anyMatch(node -> node.getNewestLevel() > cluster.getLevel())) {
            text.append("Upgrade:     still at level " + cluster.getLevel() + ", so nodes can go back; "
                    + (cluster.getUpgradeObstacle().isEmpty()
                            ? "`starling upgrade` commits it"
                            : cluster.getUpgradeObstacle())
                    + "\n");
        }
    }

    private List<String> nodeRow(NodeStatus node, String state) {
        List<String> roles = new ArrayList<>();
        if (node.getVoter()) {
            roles.add(node.getName().equals(cluster.getLeader()) ? "leader" : "voter");
        }
        // A gateway that is lost or leaves has the flag too, so that clients avoid it.
        boolean unlisted = node.getStandby() && (node.getSilentMs() >= LATE_MS || node.getDraining());
        if (!node.getApi().isEmpty() && !unlisted && !state.equals(DOWN)) {
            roles.add(node.getStandby() ? "standby" : "gateway");
        }
        return List.of(
                node.getName(),
                roles.isEmpty() ? "-" : String.join(",", roles),
                node.getZone().isEmpty() ? node.getMachine() : node.getZone() + "/" + node.getMachine(),
                state,
                count(copiesOf(cluster, node)),
                count(regionsOf(cluster, node)),
                percent(busiest(node)),
                behindMs(node) + " ms",
                count(node.getResidentBytes() >> 20) + " MiB",
                node.getRelease());
    }

    private static List<String> gatewayRow(NodeStatus node) {
        GatewayStatus gateway = node.getGateway();
        return List.of(
                node.getApi(),
                count(gateway.getStreams()),
                count(gateway.getSlowStreams()),
                count(gateway.getQueries()),
                count(gateway.getBorderQueries()),
                count(gateway.getLateQueries()),
                gateway.getAgeMs() + " ms");
    }

    private static List<String> regionRow(RegionStatus region) {
        return List.of(
                Long.toString(region.getId()),
                region.getOwner(),
                count(region.getHost()),
                isServing(region) && region.getShare() == 0 ? "spare" : region.getPhase(),
                count(region.getObjects()),
                count(region.getQueries()),
                percent(region.getBusy()),
                String.format(
                        Locale.ROOT,
                        "%.4f,%.4f,%.4f,%.4f",
                        region.getWest(),
                        region.getSouth(),
                        region.getEast(),
                        region.getNorth()));
    }

    private <T> void table(String what, String headings, Stream<T> items, Function<T, List<String>> toRow) {
        List<T> all = items.toList();
        List<List<String>> rows = new ArrayList<>(List.of(List.of(headings.split("\\|"))));
        all.stream().limit(mostRows).map(toRow).forEach(rows::add);
        text.append('\n').append(Columns.align(rows));
        more(all.size(), what);
    }

    private void more(int count, String what) {
        if (count > mostRows) {
            text.append("... and " + (count - mostRows) + " more " + what + ", which --all shows\n");
        }
    }

    private static <K> String list(Map<K, Long> counts, Function<K, String> name) {
        if (counts.isEmpty()) {
            return "none yet";
        }
        return counts.entrySet().stream()
                .map(entry -> entry.getValue() + " " + name.apply(entry.getKey()))
                .collect(Collectors.joining(", "));
    }

    private static String state(NodeStatus node) {
        if (node.getSilentMs() >= LATE_MS) {
            return "silent " + node.getSilentMs() + " ms";
        }
        if (node.getDraining()) {
            return node.getDrained() ? "drained" : "draining";
        }
        return "up";
    }

    private static boolean isWell(NodeStatus node) {
        return state(node).equals("up") && behindMs(node) < LATE_MS;
    }

    private static boolean isServing(RegionStatus region) {
        return region.getPhase().equals(SERVING);
    }

    private static long regionsOf(ClusterStatus cluster, NodeStatus node) {
        return cluster.getRegionsList().stream()
                .filter(region -> region.getOwner().equals(node.getName()))
                .count();
    }

    private static long copiesOf(ClusterStatus cluster, NodeStatus node) {
        return cluster.getShardsList().stream()
                .filter(shard -> shard.getReplicasList().contains(node.getName()))
                .count();
    }

    private static int behindMs(NodeStatus node) {
        return node.getHostsList().stream()
                .mapToInt(HostStatus::getBehindMs)
                .max()
                .orElse(0);
    }

    private static double busiest(NodeStatus node) {
        return node.getHostsList().stream()
                .mapToDouble(HostStatus::getBusy)
                .max()
                .orElse(0);
    }

    static String count(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    private static String percent(double share) {
        return Math.round(share * 100) + "%";
    }
}
