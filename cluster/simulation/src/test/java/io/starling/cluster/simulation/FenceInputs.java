package io.starling.cluster.simulation;

import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Mark;
import io.starling.api.v1.Write;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleConsumer;

/** Makes up fences, and the writes that pass them. All lie on one small lattice, so objects often sit on edges and corners. */
public final class FenceInputs {
    static final double STEP = 0.001;
    static final double STEP_METERS = 111.19508;

    private static final int REACH = 4;

    private final SplittableRandom random;
    private final boolean timed;
    private long count;

    public FieldInputs fields = FieldInputs.NONE;

    /** Unless they are timed, nothing expires or waits. */
    public FenceInputs(SplittableRandom random, boolean timed) {
        this.random = random;
        this.timed = timed;
    }

    /** Each has a higher version than all before it. */
    public FenceOp change(String name, String channel) {
        if (random.nextInt(5) == 0) {
            return FenceOp.newBuilder()
                    .setDelete(FenceDelete.newBuilder().setName(name).setVersion(++count))
                    .build();
        }
        var fence = Fence.newBuilder()
                .setName(name)
                .setVersion(++count)
                .setChannel(channel)
                .setCross(random.nextBoolean());
        double west = coordinate();
        double south = coordinate();
        if (random.nextBoolean()) {
            fence.getCircleBuilder().setLon(west).setLat(south).setMeters(STEP_METERS * (0.3731 + random.nextInt(6)));
        } else {
            double east = west + STEP * random.nextInt(1, 2 * REACH);
            double north = south + STEP * random.nextInt(1, 2 * REACH);
            fence.getWithinBuilder()
                    .addPolygonsBuilder()
                    .addRingsBuilder()
                    .addAllLonLat(List.of(west, south, east, south, west, north, west, south));
        }
        switch (random.nextInt(6)) {
            case 0 -> fence.getFilterBuilder().addAll("free").addNone("claimed");
            case 1 -> fence.getFilterBuilder().addAny("free").addAny("claimed");
            default -> {}
        }
        fields.addTo(fence.getFilter())
                .getWhereList()
                .forEach(range -> fence.getFilterBuilder().addWhere(range));
        sometimes(fence::setLeaveAfterSeconds);
        sometimes(fence::setDwellSeconds);
        return FenceOp.newBuilder().setPut(fence).build();
    }

    /** Each is newer than all before it. A clock of 0 gives none a fix time. */
    public Write write(String id, long nowMicros) {
        return fields.addTo(withoutFields(id, nowMicros));
    }

    private Write withoutFields(String id, long nowMicros) {
        var write = Write.newBuilder().setId(id);
        int kind = random.nextInt(20);
        if (kind == 0) {
            return write.setOp(Write.Op.REMOVE).setSeq(++count).build();
        } else if (kind == 1) {
            return write.setOp(Write.Op.MARK)
                    .setMark(Mark.newBuilder().setKey("f" + ++count).addDrop("claimed"))
                    .build();
        }
        sometimes(write::setTtlSeconds);
        if (kind < 4) {
            return write.setOp(Write.Op.MARK)
                    .setMark(Mark.newBuilder().setKey("f" + ++count).addAdd("claimed"))
                    .build();
        }
        if (random.nextInt(3) == 0) {
            write.getTagsBuilder().addValues(random.nextInt(3) > 0 ? "free" : "busy");
        }
        if (nowMicros != 0 && random.nextBoolean()) {
            write.setFixTime(nowMicros / 1000 + random.nextInt(-300, 100));
        }
        return write.setSeq(++count).setLon(coordinate()).setLat(coordinate()).build();
    }

    private double coordinate() {
        return STEP * random.nextInt(-REACH, REACH + 1);
    }

    private void sometimes(DoubleConsumer seconds) {
        if (timed && random.nextInt(3) == 0) {
            seconds.accept(random.nextInt(1, 64) / 64.0);
        }
    }
}
