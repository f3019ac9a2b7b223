package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.NodeStatus;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "upgrade",
        description = "Commits an upgrade, once all nodes run the new release. After that none can go back.")
public final class UpgradeCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Override
    public Integer call() {
        try (var client = server.connect()) {
            ClusterStatus before = ServerOptions.await(client.status());
            if (before.getOneSpace()) {
                throw new IllegalStateException("An upgrade concerns all spaces. Use an admin token without a space.");
            }
            int level = before.getNodesList().stream()
                    .mapToInt(NodeStatus::getNewestLevel)
                    .reduce(before.getLevel(), Math::max);
            if (level == before.getLevel()) {
                System.out.println(
                        "The cluster is at level " + level + ", the newest that its nodes know. Nothing was changed.");
                return 0;
            }
            ClusterStatus after = ServerOptions.await(client.upgrade(level));
            if (after.getLevel() < level) {
                throw new IllegalStateException("The cluster stays at level " + after.getLevel() + ", since "
                        + after.getUpgradeObstacle() + ". Run this again once every node runs the new release.");
            }
            System.out.println("The cluster is now at level " + level + ". No node can go back to an earlier release.");
        }
        return 0;
    }
}
