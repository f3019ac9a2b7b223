package io.starling.server.api.json;

import static io.starling.server.api.json.ByteBuilder.ascii;
import static io.starling.server.api.json.FenceJson.key;

import io.starling.api.v1.Center;

/** The field by which the result of a query with {@code of} names its centre. */
public final class CentreJson {
    private CentreJson() {}

    public static byte[] of(Center centre) {
        var out = new ByteBuilder().add(key("center"));
        if (centre.getAbsent()) {
            return out.add(ascii("null")).toArray();
        }
        out.add(ascii("{\"seq\":")).whole(centre.getSeq());
        if (centre.getEpoch() != 0) {
            out.add(key("epoch")).whole(centre.getEpoch());
        }
        out.add(key("lon")).decimal(centre.getLonE7());
        return out.add(key("lat")).decimal(centre.getLatE7()).add('}').toArray();
    }
}
