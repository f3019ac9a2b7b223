package io.starling.cluster.simulation;

import io.starling.api.v1.Space;
import io.starling.cluster.port.Reply;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;

/** The clients of one more space, with the same ids, fences and channels as those of {@code default}, and an oracle of their own. */
final class Tenant {
    final History history;
    final Writers writers;

    private final Cluster cluster;
    private final SplittableRandom random;
    private final Inputs inputs;

    private final Readers readers;
    private final Rider rider;
    private final FenceUsers fences;
    private boolean exists;
    private long lastWrite;
    private long quietNanos;
    private boolean exported;

    Tenant(Cluster cluster, String space, FieldInputs fields, @Nullable ScarceTags scarce) {
        this.cluster = cluster;
        random = cluster.world.random().split();
        inputs = new Inputs(random.split());
        inputs.fields = fields;
        inputs.scarce = scarce;
        history = new History(
                cluster.world,
                Stream.concat(inputs.ids.stream(), FenceWriters.IDS.stream()).toList(),
                space);
        writers = new Writers(cluster, inputs, history, null);
        readers = new Readers(cluster.world, inputs, history);
        rider = new Rider(cluster, inputs, history);
        fences = new FenceUsers(cluster, history, fields);
    }

    void act(boolean loaded) {
        if (!exists) {
            cluster.anyGateway()
                    .ifPresent(gateway -> gateway.call(() -> gateway.ports
                            .spaces()
                            .put(
                                    Space.newBuilder().setName(history.space).build(),
                                    Reply.of(made -> exists = true, reason -> {}),
                                    Assertions::fail)));
            return;
        }
        fences.act(loaded);
        rider.keepUp();
        if (!loaded) {
            rider.readQuickly();
            writers.retry();
            return;
        }
        writers.write();
        switch (random.nextInt(7)) {
            case 0, 1 -> rider.act();
            case 2 -> cluster.anyGateway().ifPresent(gateway -> readers.get(gateway, inputs.id()));
            case 3 -> cluster.anyGateway().ifPresent(gateway -> readers.query(gateway, Inputs.everything(), () -> {}));
            case 4 ->
                cluster.anyGateway()
                        .ifPresent(gateway ->
                                readers.queryAll(gateway, List.of(Inputs.everything(), inputs.query()), () -> {}));
            default -> cluster.anyGateway().ifPresent(gateway -> readers.query(gateway, inputs.query(), () -> {}));
        }
    }

    /** Takes the next step towards {@link #isFinished}, once the load has ended. */
    void finish() {
        if (quietNanos == 0 && exists && writers.done() && fences.writers.done()) {
            quietNanos = cluster.world.nanos();
            lastWrite = history.newestSnapshot();
        } else if (quietNanos != 0 && !exported && readers.done()) {
            readers.export(cluster.anyGateway().orElseThrow(), () -> exported = true);
        }
    }

    boolean isFinished() {
        return exported && fences.haveRead(lastWrite) && rider.freshSince(quietNanos);
    }

    /** Returns how many answers were right. */
    int judge() {
        rider.close();
        writers.finish();
        return history.judge() + fences.judge();
    }

    @Override
    public String toString() {
        return "in the space " + history.space + ": " + List.of(writers, readers, rider, fences);
    }
}
