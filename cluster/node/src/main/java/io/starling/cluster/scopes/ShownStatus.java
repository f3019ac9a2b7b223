package io.starling.cluster.scopes;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.DearQuery;
import io.starling.api.v1.ForwarderStatus;
import io.starling.api.v1.GatewayStatus;
import io.starling.api.v1.NodeStatus;
import io.starling.api.v1.SourceStatus;
import io.starling.cluster.manager.GatewayProblems;
import io.starling.cluster.port.SpacePort;
import io.starling.cluster.spaces.Account;
import io.starling.cluster.spaces.Accounts;
import io.starling.model.SpacePrefix;
import io.starling.model.SpaceRules;
import java.util.List;
import java.util.Optional;

/** Cuts the leader's status down to what one caller may see, and turns the prefixes of its names into spaces. */
final class ShownStatus {
    private static final String HIDDEN_PROBLEMS =
            "The cluster has problems that concern all spaces. Its operator's status names them.";

    private final Accounts accounts;
    private final SpacePort.Sight sight;

    ShownStatus(Accounts accounts, SpacePort.Sight sight) {
        this.accounts = accounts;
        this.sight = sight;
    }

    ClusterStatus of(ClusterStatus whole) {
        ClusterStatus.Builder shown =
                sight.cluster() ? whole.toBuilder().clearProblems().clearSources() : outline(whole);
        for (SourceStatus source : whole.getSourcesList()) {
            owner(source.getName())
                    .ifPresent(space -> shown.addSources(source.toBuilder()
                            .setName(SpacePrefix.plain(source.getName()))
                            .setSpace(space)));
        }
        shown.getFencesBuilder().clearForwarders();
        for (ForwarderStatus forwarder : whole.getFences().getForwardersList()) {
            owner(forwarder.getName())
                    .ifPresent(space -> shown.getFencesBuilder()
                            .addForwarders(forwarder.toBuilder()
                                    .setName(SpacePrefix.plain(forwarder.getName()))
                                    .setChannel(SpacePrefix.plain(forwarder.getChannel()))
                                    .setSpace(space)));
        }
        for (int node = 0; node < whole.getNodesCount(); node++) {
            if (whole.getNodes(node).hasGateway()) {
                showDearest(
                        whole.getNodes(node).getGateway(),
                        shown.getNodesBuilder(node).getGatewayBuilder());
            }
        }
        for (Account account : accounts.all()) {
            if ((accounts.version() != 0 || !sight.cluster()) && isInSight(account.name())) {
                shown.addSpaces(account.describe());
            }
        }
        if (sight.space().isPresent() && shown.getSpacesCount() == 1) {
            shown.getFencesBuilder().setFences(shown.getSpaces(0).getUse().getFences());
        }
        List<String> problems = sight.cluster() ? GatewayProblems.withOthers(whole) : whole.getProblemsList();
        return shown.addAllProblems(problems.stream()
                        .flatMap(line -> problem(line).stream())
                        .distinct()
                        .toList())
                .build();
    }

    private void showDearest(GatewayStatus whole, GatewayStatus.Builder shown) {
        shown.clearDearest();
        for (DearQuery query : whole.getDearestList()) {
            owner(query.getName())
                    .ifPresent(space -> shown.addDearest(query.toBuilder()
                            .setName(SpacePrefix.plain(query.getName()))
                            .setSpace(space)));
        }
    }

    private Optional<String> problem(String line) {
        List<String> named = SpacePrefix.nameAndLine(line);
        if (!named.isEmpty()) {
            return Optional.of(named.get(0)).filter(this::isInSight).map(space -> heading(space) + named.get(1));
        } else if (!SpacePrefix.hasPrefix(line)) {
            return Optional.of(sight.cluster() ? line : HIDDEN_PROBLEMS);
        }
        return owner(line).map(space -> heading(space) + SpacePrefix.plain(line));
    }

    private String heading(String space) {
        return space.equals(sight.space().orElse(SpaceRules.DEFAULT)) ? "" : "In the space " + space + ": ";
    }

    /** The space of something with this name, if the caller may see it. */
    private Optional<String> owner(String name) {
        return accounts.numbered(SpacePrefix.spaceOf(name)).map(Account::name).filter(this::isInSight);
    }

    private boolean isInSight(String space) {
        return sight.space().orElse(space).equals(space);
    }

    /** What a client needs to find its gateways. It copies field by field, so that a new figure is hidden until it is added here. */
    private static ClusterStatus.Builder outline(ClusterStatus whole) {
        var outline = ClusterStatus.newBuilder()
                .setOneSpace(true)
                .setClusterId(whole.getClusterId())
                .setLeader(whole.getLeader())
                .setLevel(whole.getLevel())
                .setSnapshot(whole.getSnapshot())
                .setClockGapMicros(whole.getClockGapMicros())
                .addAllDowntimes(whole.getDowntimesList());
        for (NodeStatus node : whole.getNodesList()) {
            outline.addNodes(NodeStatus.newBuilder()
                    .setName(node.getName())
                    .setApi(node.getApi())
                    .setMachine(node.getMachine())
                    .setZone(node.getZone())
                    .setVoter(node.getVoter())
                    .setDraining(node.getDraining())
                    .setDrained(node.getDrained())
                    .setSilentMs(node.getSilentMs())
                    .setStandby(node.getStandby())
                    .setProcess(node.getProcess())
                    .setCaughtUp(node.getCaughtUp())
                    .setStopping(node.getStopping()));
        }
        whole.getLostList()
                .forEach(
                        node -> outline.addLostBuilder().setName(node.getName()).setSilentMs(node.getSilentMs()));
        whole.getShardsList()
                .forEach(shard -> outline.addShardsBuilder()
                        .addAllReplicas(shard.getReplicasList())
                        .setCopies(shard.getCopies()));
        return outline;
    }
}
