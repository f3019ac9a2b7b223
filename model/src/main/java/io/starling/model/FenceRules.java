package io.starling.model;

import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.FenceRestore;
import io.starling.api.v1.FenceResult;
import io.starling.api.v1.FencesAtRequest;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Query;
import io.starling.model.geo.Polygons;
import java.util.concurrent.TimeUnit;

/** What makes a fence valid, whichever interface it came through. Each check throws {@link BadInput}. */
public final class FenceRules {
    /** Stored in one cluster. */
    public static final int FENCES = 2_000_000;

    /** Of one space and of a similar size, around one place. */
    public static final int OVERLAPPING = 65_536;

    /** By the line between two successive positions. */
    public static final int CROSSED = 65_536;

    /** The budget of one shard's writes in one step. A million events a second take a hundredth of it. */
    public static final int EVENTS_AT_ONCE = 16_384;

    /** Of all a fence's rings together. It travels in one batch of writes. */
    public static final int CORNERS = 12_000;

    /** The name of a fence, a channel or a forwarder. */
    public static final int NAME_BYTES = 128;

    /** {@code leaveAfterSeconds} and {@code dwellSeconds}: 30 days. */
    public static final int WAIT_SECONDS = 2_592_000;

    /** In one gRPC request. */
    public static final int OPS = 10_000;

    /** Stored in one cluster. */
    public static final int FORWARDERS = 256;

    /** Every report near a fence is tested on three copies. A star or a comb with the most corners takes a tenth of this. */
    private static final int MOST_TEST_NANOS = 2_000;
    /** So few cannot take that long. */
    private static final int FEW_CORNERS = 250;

    /** Open streams of events at one gateway. */
    public static final int READERS = 256;

    /** For so long, a deletion keeps lower versions of its fence out. This is part of the disk format. */
    public static final long DELETION_MICROS = TimeUnit.DAYS.toMicros(30);

    /** The same if deletions have outgrown their share of the memory. */
    public static final long LEAST_DELETION_MICROS = TimeUnit.HOURS.toMicros(1);

    private FenceRules() {}

    public static void check(FenceOp op) {
        QueryRules.checkKnown("the operation", op);
        check(op.getRestore());
        switch (op.getOpCase()) {
            case PUT -> check(op.getPut());
            case DELETE -> check(op.getDelete());
            case GRAVES -> {
                QueryRules.checkKnown("graves", op.getGraves());
                GravePairs.check(op.getGraves().getPairs());
                if (!op.hasRestore()) {
                    throw new BadInput("graves need restore");
                }
            }
            case OP_NOT_SET -> throw new BadInput("an operation needs one of put and delete");
        }
    }

    public static void check(Fence fence) {
        QueryRules.checkKnown("the fence", fence);
        checkName("fence", fence.getName());
        checkVersion(fence.hasVersion(), fence.getVersion());
        checkName("channel", fence.getChannel());
        long corners = fence.getWithin().getPolygonsList().stream()
                .flatMap(polygon -> polygon.getRingsList().stream())
                .mapToLong(ring -> ring.getLonLatCount() / 2)
                .sum();
        if (corners > CORNERS) {
            throw BadInput.of("within has %d corners, over a fence's limit of %d; simplify it", corners, CORNERS);
        }
        if (fence.getFilter().hasMaxAgeSeconds()) {
            throw new BadInput("maxAgeSeconds does not go with a fence; give the reports a ttlSeconds instead");
        }
        if (fence.getCircle().hasOf()) {
            throw new BadInput("of does not go with a fence; give lon and lat, or use a watch");
        }
        QueryRules.check(query(fence));
        if (corners > FEW_CORNERS && Polygons.of(fence.getWithin()).testNanos() > MOST_TEST_NANOS) {
            throw new BadInput(
                    "within is too tangled for a fence: hundreds of its edges pass close to most of its places,"
                            + " as in a scribble; put its corners in order, or simplify it");
        }
        checkWait("leaveAfterSeconds", fence.getLeaveAfterSeconds());
        checkWait("dwellSeconds", fence.getDwellSeconds());
    }

    /** Leaves the cursor to the gateway, which knows the cluster that it must name. */
    public static void check(Forwarder forwarder) {
        QueryRules.checkKnown("the forwarder", forwarder);
        checkName("forwarder", forwarder.getName());
        checkName("channel", forwarder.getChannel());
        QueryRules.checkWhole("version", forwarder.getVersion());
    }

    public static void check(FencesAtRequest request) {
        if (!request.hasLon() || !request.hasLat()) {
            throw new BadInput("the fences at a place need both lon and lat");
        }
        QueryRules.checkPlace("", request.getLon(), request.getLat());
    }

    public static void checkName(String field, String name) {
        if (name.isEmpty()) {
            throw BadInput.of("%s is missing or empty", field);
        }
        QueryRules.checkText(field, name, NAME_BYTES);
        if (name.chars().anyMatch(Character::isISOControl)) {
            throw BadInput.of("%s must have no control characters, but is %s", field, BadInput.quote(name));
        }
    }

    /** The query that has the fence's shape and filter. */
    public static Query query(Fence fence) {
        var query = Query.newBuilder().setFilter(fence.getFilter());
        switch (fence.getShapeCase()) {
            case CIRCLE -> query.setCircle(fence.getCircle());
            case WITHIN -> query.setWithin(fence.getWithin());
            case SHAPE_NOT_SET -> throw new BadInput("a fence needs one of circle and within");
        }
        return query.build();
    }

    public static FenceResult invalid(String error) {
        return FenceResult.newBuilder()
                .setOutcome(Outcome.INVALID)
                .setError(error)
                .build();
    }

    /** The fence that an operation is about. It is empty for graves. */
    public static String name(FenceOp op) {
        return op.hasPut() ? op.getPut().getName() : op.getDelete().getName();
    }

    private static void check(FenceRestore restore) {
        QueryRules.checkKnown("restore", restore);
        if (restore.getAncestorsCount() > Restores.MOST_ANCESTORS) {
            throw BadInput.of("restore may have at most %d ancestors", Restores.MOST_ANCESTORS);
        }
        QueryRules.checkKnown("restore.backup", restore.getBackup());
        QueryRules.checkKnown("restore.target", restore.getTarget());
        restore.getAncestorsList().forEach(backup -> QueryRules.checkKnown("restore.ancestors", backup));
    }

    private static void check(FenceDelete delete) {
        QueryRules.checkKnown("the delete", delete);
        checkName("fence", delete.getName());
        checkVersion(delete.hasVersion(), delete.getVersion());
    }

    private static void checkVersion(boolean present, long version) {
        if (!present) {
            throw new BadInput("version is missing; give 1 at first, and a higher one with each change");
        }
        QueryRules.checkWhole("version", version);
    }

    private static void checkWait(String field, double seconds) {
        if (!(seconds >= 0 && seconds <= WAIT_SECONDS)) {
            throw BadInput.of("%s must be from 0 to %d, but is %s", field, WAIT_SECONDS, seconds);
        }
    }
}
