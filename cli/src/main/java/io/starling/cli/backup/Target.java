package io.starling.cli.backup;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.RateLimiter;
import io.starling.api.v1.BackupId;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Space;
import io.starling.cluster.env.Level;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.nio.charset.StandardCharsets;

/** The space that a restore writes into, as its cluster's status shows it. */
final class Target {
    final ClusterStatus status;
    final long cluster;
    final Space space;

    /** Covers all its own backups. */
    final BackupId id;

    /** What the space's rate leaves beside its fleet, but at least half of it. */
    final RateLimiter pace;

    Target(ClusterStatus status) {
        if (status.getLevel() < Level.SIX) {
            throw BadInput.of(
                    "The cluster is at level %d, and a restore needs level %d. Upgrade it first, or restore into a new cluster",
                    status.getLevel(), Level.SIX);
        }
        this.status = status;
        space = status.getSpacesList().stream()
                .filter(each -> status.getSpacesCount() == 1 || each.getName().equals(SpaceRules.DEFAULT))
                .findAny()
                .orElse(Space.newBuilder().setName(SpaceRules.DEFAULT).build());
        cluster = Long.parseUnsignedLong(status.getClusterId(), 16);
        id = idOf(cluster, space.getName(), space.getMade(), Long.MAX_VALUE);
        double rate = space.getWritesPerSecond() > 0 ? (double) space.getWritesPerSecond() : Double.POSITIVE_INFINITY;
        pace = RateLimiter.create(
                Math.max(rate / 2, 0.9 * rate - (double) space.getUse().getWritesPerSecond()));
    }

    static long originOf(long cluster, String space) {
        return Hashing.sha256()
                .newHasher()
                .putLong(cluster)
                .putString(space, StandardCharsets.UTF_8)
                .hash()
                .asLong();
    }

    static BackupId idOf(long cluster, String space, long made, long snapshot) {
        return BackupId.newBuilder()
                .setOrigin(originOf(cluster, space))
                .setMade(made)
                .setSnapshot(snapshot)
                .build();
    }

    boolean wrote(BackupId backup) {
        return backup.getOrigin() == id.getOrigin() && backup.getSnapshot() >= id.getMade();
    }

    boolean isEmpty() {
        return space.hasUse()
                ? space.getUse().getIds() + space.getUse().getFences() == 0
                : status.getFences().getFences() == 0
                        && status.getShardsList().stream().allMatch(shard -> shard.getIds() == 0);
    }
}
