package io.starling.cli.fences;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import io.starling.model.BadInput;
import java.io.IOException;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks the {@code crs} member, with which older GeoJSON names its coordinate system. */
final class Datums {
    /** WGS 84, and the national datums that agree with it to a few metres, such as NAD83, ETRS89 and GDA2020. */
    private static final Pattern LIKE_GPS = Pattern.compile(
            "(?i)(.*[:/])?(CRS:?8[34]h?|WGS ?84|4326|4979|4269|4152|4759|6318|4617|4258|4937|4171|4619|4283|7844|4167"
                    + "|4612|6668|4674|4490|4737|4148)");

    private static final Set<String> NAMING = Set.of("name", "code", "href", "urn");

    private Datums() {}

    /** Reads the object at whose start the parser stands. */
    static void check(JsonParser json) throws IOException {
        JsonStreamContext outside = json.getParsingContext().getParent();
        while (json.nextToken() != null && !json.getParsingContext().equals(outside)) {
            if (json.currentToken().isScalarValue()
                    && NAMING.contains(String.valueOf(json.currentName()))
                    && !LIKE_GPS.matcher(json.getText()).matches()) {
                throw BadInput.of(
                        "the file's crs is %s. Convert it to WGS 84, as with ogr2ogr -t_srs EPSG:4326",
                        BadInput.quote(json.getText()));
            }
        }
    }
}
