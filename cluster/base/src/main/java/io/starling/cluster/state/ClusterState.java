package io.starling.cluster.state;

import io.starling.api.v1.Downtime;
import io.starling.cluster.wire.Commit;
import io.starling.cluster.wire.StateEntry;
import io.starling.cluster.wire.StateImage;
import io.starling.cluster.wire.Step;
import io.starling.cluster.wire.WriterRecord;
import io.starling.cluster.wire.WriterRun;
import io.starling.model.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What the Raft log has decided so far: the configuration, each writer's committed length, and the recent steps. */
public final class ClusterState {
    private final NavigableMap<Long, Step> steps = new TreeMap<>();
    private final SourceRegistry sources = new SourceRegistry();
    private final Downtimes downtimes = new Downtimes();

    private Configuration configuration = new Configuration();
    private Commit commit = Commit.getDefaultInstance();
    private long number;
    private long snapshot;

    public static ClusterState of(StateImage image) {
        var state = new ClusterState();
        StateEntry entry = image.getEntry();
        state.configuration = Configuration.of(entry.getReconfiguration(), image.getVersion());
        state.number = entry.getNumber();
        state.snapshot = entry.getSnapshot();
        state.commit = entry.getCommit();
        entry.getSourcesList().forEach(state.sources::apply);
        image.getStepsList().forEach(step -> state.steps.put(step.getNumber(), step));
        image.getDowntimesList().forEach(state.downtimes::add);
        if (!entry.hasCommit()) {
            state.followFormat1(entry);
        }
        return state;
    }

    public StateImage image() {
        return StateImage.newBuilder()
                .setVersion(configuration.version())
                .addAllSteps(steps.values())
                .addAllDowntimes(downtimes())
                .setEntry(StateEntry.newBuilder()
                        .setNumber(number)
                        .setSnapshot(snapshot)
                        .setCommit(commit)
                        .addAllSources(sources.whole())
                        .setReconfiguration(configuration.whole()))
                .build();
    }

    /** Returns false if the entry is void. */
    public boolean apply(StateEntry entry) {
        if (entry.getNumber() != number + 1) {
            return false;
        }
        Invariant.check(entry.getSnapshot() > snapshot, "Snapshot %d cannot follow %d", entry.getSnapshot(), snapshot);
        if (entry.getCommit().getDownMicros() > 0) {
            downtimes.onCut(
                    hasJustWritten(), entry.getSnapshot(), entry.getCommit().getDownMicros());
        }
        number = entry.getNumber();
        snapshot = entry.getSnapshot();
        if (entry.hasReconfiguration()) {
            configuration.apply(entry.getReconfiguration());
        }
        entry.getSourcesList().forEach(sources::apply);
        if (entry.hasCommit()) {
            advance(entry.getCommit());
        } else {
            followFormat1(entry);
        }
        return true;
    }

    public Configuration configuration() {
        return configuration;
    }

    public SourceRegistry sources() {
        return sources;
    }

    public Commit commit() {
        return commit;
    }

    /** The number of the last entry, which is also that of its step. */
    public long number() {
        return number;
    }

    public long snapshot() {
        return snapshot;
    }

    public List<Downtime> downtimes() {
        return downtimes.latest();
    }

    /** Whether the last cut committed a batch. */
    public boolean hasJustWritten() {
        for (WriterRun run :
                steps.getOrDefault(number, Step.getDefaultInstance()).getWritersList()) {
            if (run.getThrough() > run.getAfter()) {
                return true;
            }
        }
        return false;
    }

    /** Whether this commit, as the next, would commit a batch. */
    public boolean wouldWrite(Commit.Builder next) {
        return next.getWritersOrBuilderList().stream().anyMatch(log -> log.getLength() > lengthOf(log.getId()));
    }

    /** Those of the steps from this one on that are still kept. The newest always is. */
    public Collection<Step> stepsFrom(long first) {
        return steps.tailMap(first, true).values();
    }

    private void advance(Commit next) {
        Invariant.check(
                next.getKept() >= commit.getKept()
                        && next.getStored() >= next.getKept()
                        && next.getStored() < number
                        && next.getSettled() >= commit.getSettled(),
                "Step %d goes back, or keeps too little: %s",
                number,
                next);
        var step = Step.newBuilder()
                .setNumber(number)
                .setSnapshot(snapshot)
                .setLevel(configuration.level())
                .setKept(next.getKept())
                .setStored(next.getStored())
                .setDownMicros(next.getDownMicros())
                .setClockGapMicros(next.getClockGapMicros());
        for (WriterRecord writer : next.getWritersList()) {
            long before = lengthOf(writer.getId());
            Invariant.check(
                    writer.getSealed() ? writer.getLength() == before : writer.getLength() >= before,
                    "Step %d takes a log from %d batches to %s",
                    number,
                    before,
                    writer);
            if (!writer.getSealed()) {
                step.addWriters(WriterRun.newBuilder()
                        .setWriter(writer.getId())
                        .setAfter(before)
                        .setThrough(writer.getLength()));
            }
        }
        commit = next;
        steps.put(number, step.build());
        steps.headMap(next.getKept(), true).clear();
    }

    private long lengthOf(long writer) {
        for (WriterRecord record : commit.getWritersList()) {
            if (record.getId() == writer) {
                return record.getLength();
            }
        }
        return 0;
    }

    /** The steps go on from the last entry of format 1, which every copy must reach by its old files or an image. */
    private void followFormat1(StateEntry entry) {
        configuration.setFormat1(Format1Entries.after(configuration.format1(), entry));
        commit = Commit.newBuilder().setKept(number).setStored(number).build();
    }
}
