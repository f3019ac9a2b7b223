package io.starling.model;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The ids that all attempts of one request share. */
public final class RequestIds {
    private RequestIds() {}

    /** The form in which the cluster stores one, or 0 for none. */
    public static long hash(String id) {
        return id.isEmpty()
                ? 0
                : UUID.nameUUIDFromBytes(id.getBytes(StandardCharsets.UTF_8)).getLeastSignificantBits();
    }
}
