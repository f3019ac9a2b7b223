package io.starling.server.api.json;

import io.starling.api.v1.Space;

/** Reads the JSON form of a space's limits. */
public final class SpaceReader {
    private static final FieldNames LIMITS = new FieldNames("maxIds", "writesPerSecond", "standingQueries");

    private SpaceReader() {}

    /** An empty body sets no limit. */
    public static Space parse(String name, byte[] json) {
        Space.Builder space = Space.newBuilder().setName(name);
        return json.length == 0
                ? space.build()
                : JsonInput.parse(json, 0, json.length, in -> {
                    in.object(LIMITS, limit -> {
                        long value = in.whole(0, Long.MAX_VALUE);
                        switch (limit) {
                            case "maxIds" -> space.setMaxIds(value);
                            case "writesPerSecond" -> space.setWritesPerSecond(value);
                            default -> space.setStandingQueries(value);
                        }
                    });
                    return space.build();
                });
    }
}
