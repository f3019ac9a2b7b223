package io.starling.cluster.ledger.files;

import com.google.protobuf.ByteString;
import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.table.Format1Table;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Format1Adopted;
import io.starling.cluster.wire.Format1CheckpointHead;
import io.starling.cluster.wire.Format1Cut;
import io.starling.cluster.wire.Format1Entries;
import io.starling.cluster.wire.Format1Fact;
import io.starling.cluster.wire.Format1Record;
import io.starling.cluster.wire.Format1Shard;
import io.starling.cluster.wire.Format1Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * The ledger's files as releases up to 0.3.0 wrote them. Each copy has a table and the entries that follow it, from the
 * log of one epoch's primary. Only the cluster's state tells how many of those were committed, and at which snapshots.
 */
public final class Format1Files {
    private static final String SEGMENT = "log-";

    private final Disk disk;
    private final long hashSeed;

    private final Map<Integer, OldCopy> copies = new HashMap<>();
    private List<String> names = List.of();

    private static final class OldCopy {
        final Table table;
        final List<ByteString> unapplied = new ArrayList<>();
        long epoch;

        OldCopy(Table table) {
            this.table = table;
        }

        long length() {
            return table.applied() + unapplied.size();
        }

        void extend(Format1Entries entries) {
            long known = length() - entries.getAfter();
            if (entries.getEpoch() == epoch && known >= 0 && known < entries.getEntriesCount()) {
                unapplied.addAll(entries.getEntriesList().subList((int) known, entries.getEntriesCount()));
            }
        }

        void adopt(Format1Adopted adopted) {
            if (adopted.getEpoch() > epoch) {
                long keep = adopted.getFromEpoch() == epoch ? adopted.getKeep() - table.applied() : 0;
                unapplied
                        .subList((int) Math.max(0, Math.min(keep, unapplied.size())), unapplied.size())
                        .clear();
                epoch = adopted.getEpoch();
            }
        }

        void take(long from, long to, long snapshot) {
            if (from == table.applied() && to > from && to <= length()) {
                List<ByteString> entries = unapplied.subList(0, (int) (to - from));
                new Format1Table(table).apply(entries, snapshot);
                entries.clear();
            }
        }
    }

    public Format1Files(Disk disk, long hashSeed) {
        this.disk = disk;
        this.hashSeed = hashSeed;
    }

    /** Reads the copies of the wanted shards, if there are any such files. */
    public void read(IntPredicate wanted) {
        names = disk.list().stream()
                .filter(name -> name.matches(SEGMENT + "[0-9]{12}|shard-[0-9]{2}"))
                .toList();
        for (int shard = 0; shard < Shards.COUNT && !names.isEmpty(); shard++) {
            String name = String.format(Locale.ROOT, "shard-%02d", shard);
            if (wanted.test(shard) && names.contains(name)) {
                readCheckpoint(shard, name);
            }
        }
        names.stream().filter(name -> name.startsWith(SEGMENT)).forEach(name -> readSegment(name, wanted));
    }

    public boolean exist() {
        return !names.isEmpty();
    }

    /** The shard's table with all that was committed, unless this node's copy lacks some of it. */
    public Optional<Table> finish(int shard, Format1Shard end) {
        Format1Cut cut = end.getCut();
        OldCopy copy = copies.remove(shard);
        if (cut.getLength() == 0) {
            return Optional.of(new Table(shard, hashSeed));
        } else if (copy == null) {
            return Optional.empty();
        }
        // Entries of an earlier epoch than the last committed one's may be void.
        for (int i = 0; i < cut.getStepLengthsCount() && copy.epoch >= end.getLengthEpoch(); i++) {
            copy.take(
                    i == 0 ? cut.getFloor() : cut.getStepLengths(i - 1),
                    cut.getStepLengths(i),
                    cut.getStepSnapshots(i));
        }
        return Optional.of(copy.table).filter(table -> table.applied() == cut.getLength());
    }

    public void delete() {
        copies.clear();
        disk.list().stream().filter(names::contains).forEach(disk::delete);
    }

    private void readCheckpoint(int shard, String name) {
        StoredFiles.readCheckpoint(disk, name, (bytes, parts) -> {
            Table table = TableImage.load(
                    shard, hashSeed, parts.stream().map(Format1Table::convert).toList());
            Format1Entries tail = Format1CheckpointHead.parseFrom(bytes).getTail();
            Malformed.unless(tail.getShard() == shard, "it is another shard's");
            var copy = new OldCopy(table);
            copy.epoch = tail.getEpoch();
            copy.extend(tail);
            copies.put(shard, copy);
        });
    }

    private void readSegment(String name, IntPredicate wanted) {
        long number = Long.parseLong(name.substring(SEGMENT.length()));
        StoredFiles.readSegment(disk, name, (bytes, offset) -> {
            Format1Record record = Format1Record.parseFrom(bytes);
            if (record.getSegment() != number) {
                return false;
            }
            record.getFactsList().forEach(fact -> replay(fact, wanted));
            return !record.getLast();
        });
    }

    private void replay(Format1Fact fact, IntPredicate wanted) {
        int shard = fact.getEntries().getShard()
                | fact.getAdopted().getShard()
                | fact.getStepped().getShard();
        if (fact.hasAdopted() && fact.getAdopted().getFromEpoch() == 0 && wanted.test(shard)) {
            copies.computeIfAbsent(shard, key -> new OldCopy(new Table(shard, hashSeed)));
        }
        OldCopy copy = copies.get(shard);
        if (copy == null) {
            return;
        } else if (fact.hasEntries()) {
            copy.extend(fact.getEntries());
        } else if (fact.hasAdopted()) {
            copy.adopt(fact.getAdopted());
        } else if (fact.getStepped().getEpoch() == copy.epoch) {
            Format1Step step = fact.getStepped().getStep();
            copy.take(step.getFrom(), step.getTo(), step.getSnapshot());
        }
    }
}
