package io.starling.cli.trace;

import java.util.Locale;
import java.util.Set;

/** What a column of a CSV file can mean, and the names that it commonly has, as {@link #plain} gives them. */
enum Column {
    ID(true, "id vehicleid vehicle objectid deviceid device driverid courierid assetid unitid taxiid carid busid mmsi"),
    TIME(true, "time timestamp datetime ts timeutc timestamputc recordedat fixtime gpstime basedatetime"),
    LAT(true, "lat latitude latdeg latitudedeg"),
    LON(true, "lon lng long longitude londeg longitudedeg"),
    DATE(false, "date"),
    SPEED(false, "speed speedms speedmps"),
    HEADING(false, "heading bearing course headingdeg"),
    TAGS(false, "tags"),
    NS(
            false,
            "ns nors northsouth nsindicator latns latdir latdirection lathem lathemisphere latitudehemisphere latref latituderef"),
    EW(
            false,
            "ew eorw eastwest ewindicator lonew londir londirection lonhem lonhemisphere longitudehemisphere lonref longituderef");

    final boolean needed;

    @SuppressWarnings("ImmutableEnumChecker")
    final Set<String> usualNames;

    Column(boolean needed, String usualNames) {
        this.needed = needed;
        this.usualNames = Set.of(usualNames.split(" "));
    }

    /** A name without its case, spaces and punctuation. */
    static String plain(String name) {
        return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
    }

    String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
