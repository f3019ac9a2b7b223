package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.starling.model.BadInput;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks the {@code crs} member, with which older GeoJSON names the coordinate system of any of its objects. */
public final class Datums {
    public static final String MEMBER = "crs";

    /** WGS 84, and the national datums that agree with it to a few metres, such as NAD83, ETRS89 and GDA2020. */
    private static final String LIKE_GPS =
            "CRS:?8[34]h?|(GCS_)?WGS[ _-]?(19)?84|4326|4979|4269|4152|4759|6318|4617|4258"
                    + "|4937|4171|4619|4283|7844|4167|4612|6668|4674|4490|4737|4148";

    /** One of those ends a name, a URN or a URL. A system of heights may follow, or the format that a link asks for. */
    private static final Pattern NAME_LIKE_GPS = Pattern.compile(
            "(?i)(.*[:/#])?(" + LIKE_GPS + ")(\\+[0-9]+)?([/.](proj4|(ogc|esri|pretty)?wkt2?|prj|gml|xml|json))?/?");

    private static final Set<String> NAMING = Set.of(MEMBER, "name", "code", "href", "urn", "wkid");

    private Datums() {}

    /** Reads the member's value, at whose start the parser stands. */
    public static void check(JsonParser json) throws IOException {
        int depth = 0;
        for (JsonToken token = json.currentToken(); token != null; token = json.nextToken()) {
            if (token.isScalarValue()
                    && token != JsonToken.VALUE_NULL
                    && NAMING.contains(String.valueOf(json.currentName()))) {
                checkName(json.getText().strip());
            }
            depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
            if (depth == 0) {
                return;
            }
        }
    }

    private static void checkName(String name) {
        if (!name.isEmpty() && !NAME_LIKE_GPS.matcher(name).matches()) {
            throw BadInput.of(
                    "the crs is %s. Convert the shapes to WGS 84, as with ogr2ogr -t_srs EPSG:4326, or remove the crs if"
                            + " they are in that already",
                    BadInput.quote(name));
        }
    }
}
