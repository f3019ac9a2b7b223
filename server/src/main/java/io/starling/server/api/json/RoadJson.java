package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.v1.Change;

/** The fields by which a standing query's lines name its road map. */
public final class RoadJson {
    public static final byte[] NONE = {};

    private static final byte[] MAP = ascii(",\"map\":");
    private static final byte[] OFF_ROAD = ascii(",\"offRoad\":true");

    private RoadJson() {}

    public static byte[] of(Change reset) {
        return reset.getMap().isEmpty()
                ? NONE
                : new ByteBuilder()
                        .add(MAP)
                        .quoted(reset.getMap())
                        .add(reset.getOffRoad() ? OFF_ROAD : NONE)
                        .toArray();
    }
}
