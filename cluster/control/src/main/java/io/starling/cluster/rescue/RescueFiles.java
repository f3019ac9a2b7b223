package io.starling.cluster.rescue;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.consensus.RaftConsensus;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.NodeSettings;
import io.starling.cluster.ledger.Inheritance;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.Succession;
import io.starling.model.ClusterId;
import io.starling.model.Invariant;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** What {@code recover} leaves in the agent's folder. */
public final class RescueFiles {
    /** An empty file, which cannot be torn. Its name ends with the plan under which the node is held. */
    private static final String HELD = "held-";

    private static final String SUCCESSION = "succession";
    private static final String GIVEN_UP = "given-up-for-";

    private final Disk disk;

    public RescueFiles(Disk disk) {
        this.disk = disk;
    }

    /** The last that this node took part in. */
    public Optional<Succession> succession() {
        if (!disk.list().contains(SUCCESSION)) {
            return Optional.empty();
        }
        try (Disk.File file = disk.open(SUCCESSION)) {
            ByteBuffer record = new Records.Reader(file, 0).next();
            return record == null ? Optional.empty() : Optional.of(Succession.parseFrom(record));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("The file " + SUCCESSION + " in " + disk.place() + " cannot be read.", e);
        }
    }

    /** The ids that the node's cluster had before it was recovered, oldest first. */
    public List<Long> formerIds() {
        return succession().map(Succession::getFormerList).orElse(List.of());
    }

    /** Rewrites the other actors' folders, and lets the node take part again. After a crash it is simply done anew. */
    public void carryOut(Succession succession, NodeSettings settings, IntFunction<Disk> diskOfSlot) {
        new Inheritance(diskOfSlot.apply(Address.LEDGER), settings, succession).enter();
        RaftConsensus.refound(
                diskOfSlot.apply(Address.SEQUENCER),
                settings.name(),
                succession.getGroup(),
                succession.getState().toByteString());
        named(HELD).ifPresent(disk::delete);
    }

    void store(Succession succession) {
        try (Disk.File draft = disk.open(SUCCESSION + ".new")) {
            draft.truncate(0);
            Records.append(draft, 0, ByteBuffer.wrap(succession.toByteArray()));
            draft.sync();
        }
        disk.rename(SUCCESSION + ".new", SUCCESSION);
    }

    /** The plan, or 0. */
    long held() {
        return numberAfter(HELD);
    }

    void hold(long plan) {
        String name = HELD + Long.toHexString(plan);
        named(HELD)
                .ifPresentOrElse(
                        earlier -> disk.rename(earlier, name),
                        () -> disk.open(name).close());
    }

    void giveUpFor(long successor) {
        disk.open(GIVEN_UP + ClusterId.text(successor)).close();
    }

    void checkNotGivenUp() {
        long successor = numberAfter(GIVEN_UP);
        Invariant.check(
                successor == 0,
                "This node's cluster was recovered without it, as cluster %1$s. Its folder may have writes which that one"
                        + " lacks, and is unchanged. To let the node join, give it an empty folder and --cluster-id %1$s.",
                ClusterId.text(successor));
    }

    private long numberAfter(String prefix) {
        return named(prefix)
                .map(name -> Long.parseUnsignedLong(name.substring(prefix.length()), 16))
                .orElse(0L);
    }

    private Optional<String> named(String prefix) {
        return disk.list().stream().filter(name -> name.startsWith(prefix)).findFirst();
    }
}
