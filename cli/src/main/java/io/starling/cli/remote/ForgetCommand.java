package io.starling.cli.remote;

import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Forget;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.ShardStatus;
import io.starling.api.v1.Write;
import io.starling.client.StarlingClient;
import io.starling.client.WriteResult;
import io.starling.client.WriteResults;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "forget",
        description = {
            "Frees the memory of expired and removed objects without marks, before their 30 days are up.",
            "Their tags and sequence numbers go too, so a late report brings such an object back."
        })
public final class ForgetCommand implements Callable<Integer> {
    /** A status may be from before the last writes. */
    private static final long STATUS_AGE_MILLIS = 1000;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Option(
            names = "--gone-for",
            paramLabel = "SECONDS",
            required = true,
            description = "Only those that have been gone this long. At least " + Limits.LEAST_GONE_SECONDS + ".")
    long goneSeconds;

    @Override
    public Integer call() throws InterruptedException {
        if (goneSeconds < Limits.LEAST_GONE_SECONDS) {
            throw BadInput.of("--gone-for must be at least %d, but is %d", Limits.LEAST_GONE_SECONDS, goneSeconds);
        }
        try (var client = server.connect()) {
            ClusterStatus before = ServerOptions.await(client.status());
            int part = 0;
            while (forget(client, before.getShardsCount(), part)) {
                part++;
            }
            Thread.sleep(STATUS_AGE_MILLIS);
            ClusterStatus after = ServerOptions.await(client.status());
            System.out.println("The ledger had " + ids(before) + " ids, and now has " + ids(after) + ".");
        }
        return 0;
    }

    /** One part of every shard, which keeps each step short for the cluster. Returns whether any shard has it. */
    private boolean forget(StarlingClient client, int shards, int part) {
        List<Write> writes = IntStream.range(0, shards)
                .mapToObj(shard -> Write.newBuilder()
                        .setOp(Write.Op.FORGET)
                        .setForget(Forget.newBuilder()
                                .setShard(shard)
                                .setPart(part)
                                .setGoneSeconds(goneSeconds))
                        .build())
                .toList();
        var settled = new CompletableFuture<WriteResults>();
        client.write(writes, settled::complete);
        boolean any = false;
        for (int shard = 0; shard < shards; shard++) {
            WriteResult result = settled.join().get(shard);
            if (!result.isApplied() && result.outcome() != Outcome.CONFLICT) {
                throw new IllegalStateException(result.error());
            }
            any |= result.isApplied();
        }
        return any;
    }

    private static long ids(ClusterStatus cluster) {
        return cluster.getSpacesCount() == 1
                ? cluster.getSpaces(0).getUse().getIds()
                : cluster.getShardsList().stream()
                        .mapToLong(ShardStatus::getIds)
                        .sum();
    }
}
