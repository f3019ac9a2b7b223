package io.starling.cluster.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.events.SyncedEvents;
import io.starling.cluster.ledger.files.LedgerFiles;
import io.starling.cluster.ledger.files.StoredFiles;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.sim.SimDisk;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import io.starling.cluster.wire.LogFact;
import io.starling.cluster.wire.LogRecord;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriteBatch;
import io.starling.cluster.wire.WriterRun;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Fails when a node deletes a checkpoint, a segment of its log or a file of events that the cluster needs. Every step and
 * event that the synced files of all disks give must also come from the others. It is for runs in which no event expires.
 */
public final class DeletionCheck {
    private final World world;
    private final Supplier<List<String>> nodes;
    private final Map<SimDisk, Content> contents = new WeakHashMap<>();
    /** The voters keep these, so only their batches can be lost. */
    private final Map<Long, Step> steps = new HashMap<>();

    private int checked;

    private record Checkpoint(long step, long snapshot, long lastEvent) {}

    /** What one file holds, of these shards. */
    private static final class Content {
        final List<Checkpoint> checkpoints = new ArrayList<>();
        final Map<BatchName, Long> batches = new HashMap<>();
        final RangeSet<Long> events = TreeRangeSet.create();
        long shards;
    }

    /** The last step that a shard reaches, and the snapshots whose events it has or can make again. */
    private record Recovered(long step, RangeSet<Long> events) {}

    public DeletionCheck(World world, Supplier<List<String>> nodes) {
        this.world = world;
        this.nodes = nodes;
        world.isRenamedForReuse = file -> LedgerFiles.segmentNumber(file) >= 0;
    }

    /** Takes a committed step, which no ledger node need have synced yet. */
    public void onStep(Step step) {
        steps.put(step.getNumber(), step);
    }

    public int checked() {
        return checked;
    }

    public void beforeRemoval(SimNode node, String name) {
        if (!node.disk(Address.LEDGER).list().contains(name)) {
            return;
        }
        Content doomed = contentOf(node.disk(Address.LEDGER), name);
        if (doomed.shards == 0) {
            return;
        }
        List<Content> all = nodes.get().stream()
                .map(each -> world.node(each).disk(Address.LEDGER))
                .flatMap(disk -> disk.list().stream().map(file -> contentOf(disk, file)))
                .toList();
        Map<Integer, Recovered> after =
                recover(all.stream().filter(file -> !file.equals(doomed)).toList(), doomed.shards);
        recover(all, doomed.shards).forEach((shard, before) -> {
            String what = node.name() + " deletes " + name + ", and with it shard " + shard + "'s last copy of ";
            assertThat(after.get(shard).step).as(what + "writes").isEqualTo(before.step);
            before.events.removeAll(after.get(shard).events);
            assertThat(before.events.asRanges()).as(what + "events").isEmpty();
        });
        checked++;
    }

    private Map<Integer, Recovered> recover(List<Content> files, long shards) {
        Map<BatchName, Long> batches = new HashMap<>();
        files.forEach(file -> file.batches.forEach((batch, held) -> batches.merge(batch, held, Masks::or)));
        Map<Long, Long> shardsByStep = new HashMap<>();
        LongUnaryOperator ready = step -> shardsByStep.computeIfAbsent(step, key -> readyShards(key, batches));
        Map<Integer, Recovered> recovered = new TreeMap<>();
        Masks.forEach(shards, shard -> recovered.put(shard, recover(files, shard, ready)));
        return recovered;
    }

    private Recovered recover(List<Content> files, int shard, LongUnaryOperator readyShards) {
        List<Checkpoint> starts = new ArrayList<>(List.of(new Checkpoint(0, 0, 0)));
        RangeSet<Long> events = TreeRangeSet.create();
        for (Content file : files) {
            if (Masks.has(file.shards, shard)) {
                starts.addAll(file.checkpoints);
                events.addAll(file.events);
            }
        }
        long last = 0;
        for (Checkpoint start : starts) {
            long step = start.step;
            while (Masks.has(readyShards.applyAsLong(step + 1), shard)) {
                step++;
            }
            events.add(Range.openClosed(
                    start.lastEvent,
                    step == start.step ? start.snapshot : steps.get(step).getSnapshot()));
            last = Math.max(last, step);
        }
        return new Recovered(last, events);
    }

    private long readyShards(long step, Map<BatchName, Long> batches) {
        if (!steps.containsKey(step)) {
            return 0;
        }
        long shards = -1;
        for (WriterRun run : steps.get(step).getWritersList()) {
            for (long number = run.getAfter() + 1; number <= run.getThrough(); number++) {
                shards &= batches.getOrDefault(new BatchName(run.getWriter(), number), 0L);
            }
        }
        return shards;
    }

    private Content contentOf(SimDisk disk, String name) {
        return contents.computeIfAbsent(disk.synced(name), synced -> {
            var content = new Content();
            if (LedgerFiles.segmentNumber(name) >= 0) {
                readSegment(synced, name, content);
            } else if (name.matches("(table|events)-[0-9]{2}(-.*)?")) {
                int shard = Integer.parseInt(name, name.indexOf('-') + 1, name.indexOf('-') + 3, 10);
                content.shards = Masks.of(shard);
                if (name.startsWith("table")) {
                    LedgerRecovery.readCheckpoint(synced, shard, 0)
                            .ifPresent(copy -> content.checkpoints.add(
                                    new Checkpoint(copy.step, copy.snapshot, copy.table.fences.lastEvent())));
                } else {
                    SyncedEvents.of(synced, name).forEach(content.events::add);
                }
            }
            return content;
        });
    }

    private void readSegment(Disk disk, String name, Content content) {
        StoredFiles.readSegment(disk, name, (bytes, offset) -> {
            LogRecord record = LogRecord.parseFrom(bytes);
            if (record.getSegment() != LedgerFiles.segmentNumber(name)) {
                return false;
            }
            for (LogFact fact : record.getFactsList()) {
                WriteBatch batch = fact.getBatch();
                content.shards |= batch.getShards();
                content.batches.merge(
                        new BatchName(batch.getWriter(), batch.getNumber()), batch.getShards(), Masks::or);
                steps.put(fact.getStep().getNumber(), fact.getStep());
            }
            return !record.getLast();
        });
    }
}
