package io.starling.cluster.bounds;

import io.starling.cluster.wire.Bounds;
import io.starling.model.geo.Box;

/** Cuts and joins the boxes of regions, and converts them to and from their wire form. */
public final class Boxes {
    private Boxes() {}

    public static Box of(Bounds bounds) {
        return new Box(bounds.getWest(), bounds.getSouth(), bounds.getEast(), bounds.getNorth());
    }

    public static Bounds toWire(Box box) {
        return Bounds.newBuilder()
                .setWest(box.west())
                .setSouth(box.south())
                .setEast(box.east())
                .setNorth(box.north())
                .build();
    }

    /** The part west or south of the line. */
    public static Box below(Box box, boolean byLongitude, int lineE7) {
        return byLongitude
                ? new Box(box.west(), box.south(), lineE7 - 1, box.north())
                : new Box(box.west(), box.south(), box.east(), lineE7 - 1);
    }

    /** The part on the line, and east or north of it. */
    public static Box from(Box box, boolean byLongitude, int lineE7) {
        return byLongitude
                ? new Box(lineE7, box.south(), box.east(), box.north())
                : new Box(box.west(), lineE7, box.east(), box.north());
    }

    /** Undoes a cut. */
    public static Box join(Box below, Box from) {
        return new Box(below.west(), below.south(), from.east(), from.north());
    }
}
