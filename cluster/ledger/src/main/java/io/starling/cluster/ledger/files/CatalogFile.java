package io.starling.cluster.ledger.files;

import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.catalog.Catalog;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.storage.Expected;
import io.starling.cluster.storage.Records;
import io.starling.cluster.wire.CatalogHead;
import io.starling.cluster.wire.CatalogPart;
import io.starling.cluster.wire.StoredEdition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Keeps a node's catalog on disk. Changes are appended, and the file is written anew once they outweigh the rest. */
public final class CatalogFile {
    private static final String NAME = "catalog";
    private static final String DRAFT = "catalog.new";
    private static final int PART_WEIGHT = 512 << 10;

    private final Disk disk;
    /** The catalog that this process has written, and how far. */
    private @Nullable Catalog saved;

    private CatalogHead savedHead = CatalogHead.getDefaultInstance();
    private long appendedWeight;
    /** How much of the file is known to have been whole. The lane sets it. */
    private volatile long soundBytes;

    /** The step that those bytes reach. */
    private volatile long soundStep;

    public CatalogFile(Disk disk) {
        this.disk = disk;
    }

    public static void delete(Disk disk) {
        disk.list().stream().filter(NAME::equals).forEach(disk::delete);
    }

    /** Whatever is damaged, the catalog comes out as an earlier state of itself. */
    public Catalog read() {
        if (!disk.list().contains(NAME)) {
            return new Catalog();
        }
        try (Disk.File file = disk.open(NAME)) {
            List<StoredEdition> editions = new ArrayList<>();
            CatalogHead head = new Catalog().head();
            var reader = new Records.Reader(file, 0);
            for (ByteBuffer record = reader.next(); record != null; record = reader.next()) {
                CatalogPart part = CatalogPart.parseFrom(record);
                editions.addAll(part.getEditionsList());
                head = part.hasHead() ? part.getHead() : head;
            }
            soundBytes = reader.offset();
            soundStep = head.getStep();
            LedgerFiles.checkFormat(NAME, head.getFormat());
            return new Catalog(head, editions);
        } catch (Malformed | InvalidProtocolBufferException e) {
            LoggerFactory.getLogger(CatalogFile.class).error("The catalog is damaged ({}).", e.getMessage());
            return new Catalog();
        }
    }

    /** Whatever the lane does next finds the catalog on disk as it is now. */
    public void save(Catalog catalog, Env.Lane lane) {
        if (catalog.step() == 0 || (catalog == saved && catalog.step() == savedHead.getStep())) {
            return;
        }
        CatalogHead head = catalog.head();
        boolean anew = catalog != saved
                || head.getFloor() > savedHead.getEditions()
                || appendedWeight > PART_WEIGHT + catalog.editions.weight();
        List<Edition> editions = anew
                ? catalog.editions.all()
                : LongStream.rangeClosed(savedHead.getEditions() + 1, head.getEditions())
                        .mapToObj(catalog.editions::numbered)
                        .toList();
        appendedWeight = anew
                ? 0
                : appendedWeight
                        + head.getSerializedSize()
                        + editions.stream().mapToLong(Edition::weight).sum();
        saved = catalog;
        savedHead = head;
        lane.submit(() -> write(anew, head, editions), () -> {});
    }

    /** The file, if there is one. After damage, the task must call {@link #save}, which then writes it anew. */
    public List<Expected> expected(Runnable save) {
        var bytes = new AtomicLong();
        var awaitedStep = new AtomicLong();
        Supplier<String> open = () -> {
            bytes.set(soundBytes);
            awaitedStep.set(soundStep);
            return NAME;
        };
        Expected.Ending ending = (record, end) -> {
            awaitedStep.compareAndSet(CatalogPart.parseFrom(record).getHead().getStep(), 0);
            return end >= bytes.get() && awaitedStep.get() == 0;
        };
        return soundBytes == 0
                ? List.of()
                : List.of(new Expected(open, ending, () -> {
                    saved = null;
                    save.run();
                    return true;
                }));
    }

    /** The part that follows so many of the editions. The last has the head. Any thread may call it. */
    public static CatalogPart part(CatalogHead head, List<Edition> editions, int after) {
        var part = CatalogPart.newBuilder();
        int next = after;
        for (long weight = 0; next < editions.size() && weight < PART_WEIGHT; next++) {
            part.addEditions(editions.get(next).stored());
            weight += editions.get(next).weight();
        }
        return (next < editions.size() ? part : part.setHead(head)).build();
    }

    private void write(boolean anew, CatalogHead head, List<Edition> editions) {
        try (Disk.File file = disk.open(anew ? DRAFT : NAME)) {
            if (anew) {
                file.truncate(0);
            }
            long end = anew ? 0 : soundBytes;
            CatalogPart part = CatalogPart.getDefaultInstance();
            for (int written = 0; !part.hasHead(); written += part.getEditionsCount()) {
                part = part(head, editions, written);
                end = Records.append(file, end, ByteBuffer.wrap(part.toByteArray()));
            }
            file.sync();
            soundBytes = end;
            soundStep = head.getStep();
        }
        if (anew) {
            disk.rename(DRAFT, NAME);
        }
    }
}
