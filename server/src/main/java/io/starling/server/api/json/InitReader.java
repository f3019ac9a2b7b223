package io.starling.server.api.json;

import io.starling.api.v1.InitRequest;

/** Reads the JSON form of a call of {@code init}, which may be empty. */
public final class InitReader {
    private static final FieldNames INIT = new FieldNames("replace");
    private static final int MOST_REPLACED = 100;

    private InitReader() {}

    public static InitRequest parse(byte[] json) {
        if (json.length == 0) {
            return InitRequest.getDefaultInstance();
        }
        return JsonInput.parse(json, 0, json.length, in -> {
            InitRequest.Builder init = InitRequest.newBuilder();
            in.object(INIT, name -> init.addAllReplace(in.texts(MOST_REPLACED)));
            return init.build();
        });
    }
}
