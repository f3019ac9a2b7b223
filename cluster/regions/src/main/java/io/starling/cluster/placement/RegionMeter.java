package io.starling.cluster.placement;

import io.starling.cluster.env.RecentShare;
import io.starling.cluster.wire.PlaceSample;
import io.starling.cluster.wire.RegionReport;
import io.starling.index.PlaceSink;
import io.starling.index.RegionIndex;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures one region on its host, and writes the report by which it is placed. */
public final class RegionMeter {
    /** How long times are remembered, and how long a sample lasts while the region keeps its size. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final int UNFIT_PLACES = 512;

    private final RegionIndex index;
    private final RecentShare rows = new RecentShare(MEMORY_NANOS);
    private final RecentShare queries = new RecentShare(MEMORY_NANOS);
    private long rowsNanos;
    private long queriesNanos;
    private long reportedNanos;
    private long readyNanos;
    private boolean ready;
    private int expectedObjects = -1;
    private float loadedShare;
    private int placesWanted;
    private @Nullable PlaceSample sample;
    private int sampledSize;

    public RegionMeter(RegionIndex index, long nowNanos) {
        this.index = index;
        reportedNanos = nowNanos;
    }

    /** Counts time that every copy of the box spends. */
    public void onRows(long nanos) {
        rowsNanos += nanos;
    }

    /** Counts time that a spare copy would not spend. */
    public void onQueries(long nanos) {
        queriesNanos += nanos;
    }

    /** The share of a thread that it has lately taken. */
    public float busy() {
        return rows.get() + queries.get();
    }

    /** Ids are spread over the shards by a hash, so each shard is a fair sample of the region. */
    public void onFilled(double share) {
        loadedShare = (float) share;
        expectedObjects = (int) Math.min(Integer.MAX_VALUE, index.objects() / share);
    }

    /** Loading says nothing of what the region costs to run, so its times start here. */
    public void onReady(long nowNanos) {
        ready = true;
        readyNanos = nowNanos;
        reportedNanos = nowNanos;
        rowsNanos = 0;
        queriesNanos = 0;
    }

    /** Takes the region's {@code sample} from each view, and returns whether the leader now waits for a report. */
    public boolean wantSample(int places) {
        boolean changed = places != placesWanted;
        sample = changed ? null : sample;
        placesWanted = places;
        return changed && places > 0;
    }

    public RegionReport report(long region, boolean lost, long nowNanos) {
        RegionReport.Builder report = RegionReport.newBuilder()
                .setId(region)
                .setReady(ready && !lost)
                .setLost(lost)
                .setObjects(index.objects())
                .setBytes(index.bytes() - index.spareBytes())
                .setQueries(index.queries())
                .setGuestQueries(index.guestQueries());
        if (ready) {
            addTimes(report, nowNanos);
        } else if (expectedObjects >= 0) {
            report.setExpectedObjects(expectedObjects).setLoadedShare(loadedShare);
        }
        if (placesWanted > 0) {
            report.setSample(sample(nowNanos));
        }
        return report.build();
    }

    /** What to say of it once it has been given up for lack of memory. */
    public RegionReport.Unfit unfit(long hostBudgetBytes, long nowNanos) {
        int objects = ready ? index.objects() : Math.max(index.objects(), expectedObjects);
        long bytes = (long) ((double) index.bytes() * objects / Math.max(1, index.objects()));
        RegionReport.Unfit.Builder unfit =
                RegionReport.Unfit.newBuilder().setObjects(objects).setBytes(bytes);
        if (bytes > hostBudgetBytes) {
            unfit.setSample(PlaceSample.newBuilder()
                    .addAllObjects(takeSample(UNFIT_PLACES, nowNanos).getObjectsList()));
        }
        return unfit.build();
    }

    private void addTimes(RegionReport.Builder report, long nowNanos) {
        long spanNanos = nowNanos - reportedNanos;
        if (spanNanos > 0) {
            rows.add((double) rowsNanos / spanNanos, spanNanos);
            queries.add((double) queriesNanos / spanNanos, spanNanos);
            rowsNanos = 0;
            queriesNanos = 0;
            reportedNanos = nowNanos;
        }
        // The time before the region was ready would count as idle.
        float seen = (float) Math.max(0.1, 1 - Math.exp((double) (readyNanos - nowNanos) / MEMORY_NANOS));
        report.setRowsBusy(rows.get() / seen).setBusy((rows.get() + queries.get()) / seen);
    }

    private PlaceSample sample(long nowNanos) {
        int size = index.objects() + index.queries();
        if (sample == null || nowNanos - sample.getStamp() > MEMORY_NANOS || 8L * Math.abs(size - sampledSize) > size) {
            sample = takeSample(placesWanted, nowNanos);
            sampledSize = size;
        }
        return sample;
    }

    private PlaceSample takeSample(int most, long nowNanos) {
        PlaceSample.Builder places = PlaceSample.newBuilder().setStamp(nowNanos);
        index.sample(most / 2, new PlaceSink() {
            @Override
            public void object(int lonE7, int latE7) {
                places.addObjects(lonE7).addObjects(latE7);
            }

            @Override
            public void query(int lonE7, int latE7, double reachMeters, double weight) {
                places.addQueries(lonE7).addQueries(latE7);
                places.addReachMeters((float) reachMeters).addWeights((float) weight);
            }
        });
        return places.build();
    }
}
