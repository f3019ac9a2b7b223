package io.starling.server.api.json;

import io.starling.api.v1.DrainRequest;

/** Reads the JSON form of a drain. */
public final class DrainReader {
    private static final FieldNames DRAIN = new FieldNames("node", "undo", "diskLost");

    private DrainReader() {}

    public static DrainRequest parse(byte[] json) {
        return JsonInput.parse(json, 0, json.length, in -> {
            DrainRequest.Builder drain = DrainRequest.newBuilder();
            long seen = in.object(DRAIN, name -> {
                if (name.equals("node")) {
                    drain.setNode(in.text());
                } else if (name.equals("undo")) {
                    drain.setUndo(in.flag());
                } else {
                    drain.setDiskLost(in.flag());
                }
            });
            in.require(DRAIN, seen, DRAIN.bit("node"));
            return drain.build();
        });
    }
}
