package io.starling.api;

import io.starling.api.v1.ExportPart;

/** What servers, clients and backup files agree on about the parts of an export. */
public final class Exports {
    /** The error of an export that a node has no room for, beside those that it serves, has these words in every release. */
    public static final String BUSY = "it already serves ";

    private Exports() {}

    public static boolean isLast(ExportPart part) {
        return part.getObjectsCount() + part.getKeysCount() + part.getSpacesCount() == 0
                && part.getFences().isEmpty();
    }
}
