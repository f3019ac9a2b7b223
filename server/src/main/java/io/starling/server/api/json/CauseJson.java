package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.v1.StaleCause;
import io.starling.cluster.timeline.Causes;

/** Writes the field {@code staleBecause}. */
public final class CauseJson {
    public static final byte[] NONE = {};

    /** For lines that have waited for their reader. */
    public static final byte[] LATE = of(Causes.LATE);

    private CauseJson() {}

    /** With the comma before it. */
    public static byte[] of(StaleCause cause) {
        ByteBuilder json =
                new ByteBuilder().add(ascii(",\"staleBecause\":{\"cause\":")).quoted(cause.getCause());
        if (!cause.getSender().isEmpty()) {
            json.add(ascii(",\"sender\":")).quoted(cause.getSender());
        }
        if (!cause.getId().isEmpty()) {
            json.add(ascii(",\"id\":")).quoted(cause.getId());
        }
        return json.add('}').toArray();
    }
}
