package io.starling.cli.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.server.api.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TracesTest {
    private static final String HEADER = "id,time,lat,lon\n";
    private static final String PLAYED = """
            {"at":0,"op":"update","id":"Tram é","seq":1711036800000,"fixTime":1711036800000,"lon":-8.6,"lat":41.15}
            {"at":5000,"op":"update","id":"007","seq":1711036805000,"fixTime":1711036805000,"lon":-8.61,"lat":41.2,"speed":4.5}
            """;

    private final CsvOptions options = new CsvOptions();
    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,time,lat,lon,speed\n007,2024-03-21T16:00:05Z,41.2,-8.61,4.5\nTram é,2024-03-21T16:00:00Z,41.15,-8.6,\n",
                "\uFEFFSpeed;LONGITUDE;Latitude;Vehicle ID;Timestamp\r\n4,5;-8,61;41,2;007;21.03.2024 16:00:05\r\n"
                        + ";;;;\r\n\r\nN/A;-8,6;41,15;Tram é;21.03.2024 16:00",
                "Fixes, \"March\"\n\nid\tdate\ttime\tlat\tlng\tspeed\n007\t3/21/2024\t4:00:05 PM\t41.2\t-8.61\t4.5\n"
                        + "id\tdate\ttime\tlat\tlng\tspeed\n Tram é \t3/21/2024\t4:00:00 PM\t41.15\t\u22128.6\t\n",
                "id|ts|note|lat|lon|speed\n007|1711036805|\"two\nlines\"|41.2|-8.61|4.5\nTram é|1711036800||41.15|-8.6|\n"
            })
    @SuppressWarnings("StringConcatToTextBlock") // The tabs and line ends are the point.
    void readsACsvHoweverItWasSaved(String csv) throws IOException {
        assertThat(dryRun(csv, StandardCharsets.UTF_8)).isEqualTo(PLAYED);
        assertThat(dryRun(csv.replace("\uFEFF", ""), StandardCharsets.UTF_16)).isEqualTo(PLAYED);
    }

    @Test
    void fixesKeepTheirTimesThoughTheirSeqsMustDiffer() throws IOException {
        assertThat(read(HEADER + "a,2024-03-21T16:00:00Z,1,2\na,2024-03-21T16:00:00Z,1,3\n", false))
                .extracting(step -> ((Step.Fix) step).operation().write().getFixTime())
                .containsExactly(1711036800000L, 1711036800000L);
        assertThat(notes).noneMatch(note -> note.contains("shifted"));
    }

    @Test
    void withAnExpiryTheyGetTheTimeOfPlaying() throws IOException {
        options.ttlSeconds = 30;

        assertThat(dryRun(HEADER + "a,2024-03-21T16:00:00Z,1,2\n", StandardCharsets.UTF_8))
                .doesNotContain("fixTime");
        assertThat(notes).anyMatch(note -> note.contains("--ttl") && note.contains("time of playing"));
    }

    @Test
    void soDoTimesThatCountFromZero() throws IOException {
        options.timeFormat = "seconds";

        assertThat(dryRun(HEADER + "a,0,1,2\na,2000000,1,3\n", StandardCharsets.UTF_8))
                .hasLineCount(2)
                .doesNotContain("fixTime");
        assertThat(notes).anyMatch(note -> note.contains("1970") && note.contains("time of playing"));
    }

    @Test
    void aFixThatIsTooOldForALiveWriteIsSentAsHistory() throws IOException {
        long now = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

        assertThat(read(HEADER + "a,2008-02-02T16:00:00Z,1,2\na,2024-03-21T16:00:00Z,1,3\n", false))
                .extracting(step -> step.mayBeLive(now))
                .containsExactly(false, true);
    }

    @Test
    void readsAFileWithNoHeaderByTheNamesGiven() throws IOException {
        String rows = "007;x;21.03.2024 16:00:05;-8,61;41,2;4,5\nTram é;y;21.03.2024 16:00:00;-8,6;41,15;\n";
        assertThatThrownBy(() -> dryRun(rows, StandardCharsets.UTF_8)).hasMessageContaining("--header id,time,lon,lat");
        options.header = List.of("id", "note", "time", "lon", "lat", "speed");
        assertThat(dryRun(rows, StandardCharsets.UTF_8)).isEqualTo(PLAYED);
        options.header = List.of("id", "note", "time", "lon", "y", "speed");
        assertThatThrownBy(() -> dryRun(rows, StandardCharsets.UTF_8)).hasMessage("--header names no column lat");
    }

    @Test
    void takesTagsFromAColumnAndAFixWithAnUnknownSpeed() throws IOException {
        options.columns.put(Column.TAGS, "status");
        String rows = "id,time,lat,lon,speed,Status\na,1711036800,1,2,-1,\"in service, van\"\na,1711036801,1,2,null,\n";
        assertThat(dryRun(rows, StandardCharsets.UTF_8).lines())
                .satisfiesExactly(
                        first -> assertThat(first).endsWith("\"tags\":[\"in service\",\"van\"]}"),
                        second -> assertThat(second).endsWith("\"lat\":1,\"tags\":[]}"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2024-03-21T11:00:05-05:00",
                "2024-03-21 17:00:05.000+01",
                "2024-03-21 21:30:05 +0530",
                "2024-03-21 16:00:05 UTC",
                "2024/3/21 16:00:05",
                "21/03/2024 16:00:05",
                "03-21-2024 04:00:05 pm",
                "21-Mar-2024 16:00:05",
                "March 21st, 2024 at 4:00:05 PM",
                "Thu, 21 Mar 2024 16:00:05 GMT",
                "20240321T160005Z",
                "20240321160005",
                "1711036805.0",
                "1711036805000",
                "1711036805000000"
            })
    void readsEachSpellingOfOneTime(String time) throws IOException {
        assertThat(timeOf(time)).isEqualTo("2024-03-21T16:00:05Z");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "free;in service",
                "free;in service\0",
                "{free,\"in service\"}",
                "{free,in service,NULL}",
                "['free', 'in service']",
                "['free' 'in service']",
                "[\"free\",\"in service\"]",
                "('free', 'in service',)",
                "c(\"free\", \"in service\")",
                "'free','in service'",
                "free\nin service"
            })
    void readsEachSpellingOfAListOfTags(String cell) throws IOException {
        assertThat(tagsOf(cell)).containsExactly("free", "in service");
    }

    @Test
    void tellsEmptyListsAndQuotedSignsFromWhatIsNoList() throws IOException {
        for (String empty : List.of("[]", "{}", "set()", "NULL", "nan")) {
            assertThat(tagsOf(empty)).as(empty).isEmpty();
        }
        assertThat(tagsOf("[\"a,b\", 'it\\'s', \"type:van\"]")).containsExactly("a,b", "it's", "type:van");
        for (String bad : List.of("{\"free\": true}", "['free', 'van'", "[['a']]", "[\"caf\\u00e9\"]")) {
            assertThatThrownBy(() -> tagsOf(bad)).as(bad).hasMessageContainingAll("Line 2", "are no list");
        }
    }

    @Test
    void takesSignsFromColumnsOfHemispheres() throws IOException {
        String row = "a,1711036805,34.6,S,58.4,w\n";
        assertThat(dryRun("id,time,lat,N/S,lon,E/W\n" + row, StandardCharsets.UTF_8))
                .contains("\"lon\":-58.4,\"lat\":-34.6");
        assertThatThrownBy(() -> read("id,time,lat,N/S,lon,E/W\na,1711036805,-34.6,N,58.4,W", false))
                .hasMessageContainingAll("Line 2", "'N/S' is 'N' beside the lat -34.6");

        String unnamed = "id,time,lat,h1,lon,h2\n" + row;
        assertThatThrownBy(() -> read(unnamed, false)).hasMessageContainingAll("'h1' and 'h2'", "--column ns=");
        options.columns.put(Column.NS, "h1");
        options.columns.put(Column.EW, "h2");
        assertThat(dryRun(unnamed, StandardCharsets.UTF_8)).contains("\"lon\":-58.4,\"lat\":-34.6");
    }

    @Test
    void convertsSpeedsAndKnowsWhatShipsSendForUnknown() throws IOException {
        String ships = "MMSI,BaseDateTime,LAT,LON,SOG,Heading\n1,1711036805,1,2,18,511\n2,1711036805,1,2,102.3,90\n";
        assertThat(dryRun(ships, StandardCharsets.UTF_8).lines())
                .satisfiesExactly(
                        first -> assertThat(first).endsWith("\"speed\":9.26}"),
                        second -> assertThat(second).endsWith("\"lat\":1,\"heading\":90}"));
        assertThat(dryRun("id,time,lat,lon,Speed (km/h)\na,1711036805,1,2,36", StandardCharsets.UTF_8))
                .contains("\"speed\":10}");
        options.speedUnit = SpeedUnit.MPH;
        assertThat(dryRun("id,time,lat,lon,speed\na,1711036805,1,2,100", StandardCharsets.UTF_8))
                .contains("\"speed\":44.704}");
    }

    @Test
    void doesNotWaitYearsForAStrayRow() throws IOException {
        List<Step> steps =
                read(HEADER + "a,2024-03-21 16:00,1,2\nb,2007-01-01 00:00,1,2\na,2024-03-21 16:01,1,2\n", false);

        assertThatThrownBy(() -> new Schedule(steps, 100, null))
                .hasMessageContainingAll("6,289.7 days between line 3 and line 2", "--max-gap");
        assertThat(new Schedule(steps, 2, 100.0).dueMs(2)).isEqualTo(80_000);
        assertThat(new Schedule(steps, Double.POSITIVE_INFINITY, null).dueMs(2)).isZero();
        assertThatThrownBy(() -> timeOf("2099-01-01 00:00")).hasMessageContainingAll("Line 2", "in the future");
    }

    @Test
    void takesTheUsersWordWhereTheFileIsAmbiguous() throws IOException {
        options.dateOrder = Times.Order.MDY;
        assertThat(timeOf("01/02/2024 08:00")).isEqualTo("2024-01-02T08:00:00Z");
        options.zone = ZoneId.of("Europe/Berlin");
        options.timeFormat = "dd.MM.yy HH:mm";
        assertThat(timeOf("01.02.24 08:00")).isEqualTo("2024-02-01T07:00:00Z");
        assertThatThrownBy(() -> timeOf("27.10.24 02:30")).hasMessageContaining("happens twice in Europe/Berlin");
        options.timeFormat = "excel";
        assertThat(timeOf("45323.5")).isEqualTo("2024-02-01T11:00:00Z");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,01/02/2024 08:00,1,2                           | '01/02/2024 08:00' on line 2 | --date-order
            a,13/02/2024 08:00,1,2~a,02/13/2024 08:00,1,2    | on line 3                    | Write all dates alike
            a,21/03/24 08:00,1,2                             | Line 2: cannot read '21/03/24| --time-format
            a,2024-02-30 08:00,1,2                           | Line 2: cannot read          | Write it like
            a,2024-02-03 08:00 CST,1,2                       | Line 2: cannot read          | Write it like
            a,45323.5,1,2                                    | Line 2: cannot read '45323.5'| excel
            a,2024-02-03 08:00Z,1,2~~a,2024-02-03 09:00,1,2  | Line 4                       | --zone
            a,1711036805,41,2,8,6                            | Line 2: it has 6 values      | Put quotes
            a,1711036805,,2                                  | Line 2: 'lat' is empty       | plain number
            a,1711036805,41N,2                               | Line 2: 'lat' is '41N'       | plain number
            a,1711036805,-97.7,30.2                          | Line 2: lat                  | -97.7
            a,1711036805,1,2~"b,1711036805,1,2               | Line 3: a quote              | Close it
            """)
    void namesTheLineTheValueAndTheFix(String rows, String where, String fix) {
        assertThatThrownBy(() -> read(HEADER + rows.replace('~', '\n'), false)).hasMessageContainingAll(where, fix);
    }

    @Test
    void asksWhichColumnIsMeant() throws IOException {
        String csv = "id,vehicle_id,time,lat,lon\n1,bus,1711036805,1,2\n";
        assertThatThrownBy(() -> read(csv, false)).hasMessageContainingAll("'id' and 'vehicle_id'", "--column id=");
        assertThatThrownBy(() -> read("id;time;y;lon\n", false)).hasMessageContainingAll("'y'", "--column lat=");

        options.columns.put(Column.ID, "Vehicle ID");
        assertThat(((Step.Fix) read(csv, false).get(0)).id()).isEqualTo("bus");
    }

    @Test
    void neverGarblesAnId() {
        assertThatThrownBy(() -> dryRun(HEADER + "Tram é,1711036805,1,2", StandardCharsets.ISO_8859_1))
                .hasMessageContainingAll("Line 2", "--encoding");
    }

    @Test
    void ofTwoFixesWithOneTimeTheLaterRowWins() throws IOException {
        List<Step> steps = read(HEADER + "a,1711036805,1,1\na,1711036805,2,2\n", false);

        assertThat(steps).extracting(step -> ((Step.Fix) step).seq()).containsExactly(1711036805000L, 1711036805001L);
        assertThat(steps).extracting(Step::line).containsExactly(2L, 3L);
    }

    @Test
    void sortsJsonLinesByTimeAndSkipsBadOnesOnlyWhenAsked() throws IOException {
        String trace = """
                {"at":20,"op":"remove","id":"a","seq":2}

                {"at":10,"op":"watch","query":"q","circle":{"lon":1,"lat":2,"meters":3}}
                {"op":"remove","id":"a","seq":3}
                {"at":10,"op":"update","id":"a","seq":1,"lon":1,"lat":2}""";

        assertThatThrownBy(() -> read(trace, false)).hasMessageStartingWith("Line 4: at must give");
        assertThat(read(trace, true)).extracting(Step::line).containsExactly(3L, 5L, 1L);
        assertThat(notes).singleElement().asString().startsWith("Skipped line 4");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a,1711036805,1,2,"~b,1711036805,3,4,x~c,1711036805,5,6,"~ | Line 2: a quote opens and takes in the rows up to line 4
            a,1711036805,1,2,"12\\""~b,1711036805,3,4,"x"~            | Line 2: a quote opens
            a,1711036805,1,2,x~note,time,lat,lon,id~                   | Line 3 is a header with other columns
            a,1711036805,1,2,x~lat,lon,time,id,note~                   | Line 3 is a header with other columns
            """)
    void damageThatSpoilsOtherRowsCannotBeSkipped(String rows, String message) {
        assertThatThrownBy(() -> read("id,time,lat,lon,note\n" + rows.replace('~', '\n'), true))
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,time,lat,lon,speed~a,1711036805,52.52,13.40,9.75~a,1711036806,13.41,10.25~ | Line 3: it has 4 values
            id,time,lat,lon,speed,heading~a,1711036805,52.52,13.40,270~ | --short-rows
            id,time,lat,lon~a,1711036805,1,-97.74~a,1711036806,1,-9    | Line 3: the file ends at '-9'
            id,time,lat,lon~z,1711036805,0,0~a,1711036805,1,-97.74~a,1711036806,1,-9 | Line 4: the file ends at '-9'
            id,date,time,lat,lon~a,2024-05-01,1970-01-01 08:30,1,2     | as a time on the date
            id,time,lat,lon,note~id,time,lat,lon,tags                  | Line 2 is a header with other columns
            id,time,lat,lon~NULL,1711036805,1,2                        | Line 2: the id is 'NULL'
            id,time,lat,lon~3.58899E+14,1711036805,1,2                 | Line 2: the id is '3.58899E+14'
            id,date,time,lat,lon~a,2024-05-01,86340,1,2                | Line 2: cannot read '86340' as a time on the date
            id,date,time,lat,lon~a,2024-05-01,235900123,1,2            | Line 2: cannot read '235900123' as a time on the date
            id,time,lat,lon,speed_wheel_kmh~a,1711036805,1,2,3         | Line 1: 'speed_wheel_kmh' may be the speed
            """)
    void refusesWhatItWouldMisread(String csv, String message) {
        assertThatThrownBy(() -> read(csv.replace('~', '\n'), false)).hasMessageContaining(message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,time,lat,lon,note\nNan,1711036805,1,2,\"1, Main St, 2,\nFloor 3, 4, 5\"\n",
                "id,time,lat,lon,\nNan,1711036805,1,2\n\uFEFFID,Time,Lat,Lon\n",
                "id,time,lat,lon,late,way\nNan,1711036805,1,2,N,West\nb,1711036806,1,2,Y,North\n",
                "id,time,lat,lon,raw\nNan,1711036805,1,2,\"[1, 2, 3, 4, 5,\n 6, 7, 8, 9, 10]\"\n",
                "id,date,time,lat,lon\nNan,2024-03-21,1711036805,1,2\n",
                "id,time,lat,lon,speed_accuracy_mps\nNan,1711036805,1,2,3\n"
            })
    void readsWhatOnlyLooksDoubtful(String csv) throws IOException {
        assertThat(dryRun(csv, StandardCharsets.UTF_8))
                .startsWith(
                        "{\"at\":0,\"op\":\"update\",\"id\":\"Nan\",\"seq\":1711036805000,\"fixTime\":1711036805000,\"lon\":2,\"lat\":1}");
    }

    @Test
    void readsShortRowsOnRequest() throws IOException {
        options.shortRows = true;
        String csv = "id,time,lat,lon,speed,note\n007,1711036805,41.2,-8.61,4.5\nTram é,1711036800,41.15,-8.6\n";
        assertThat(dryRun(csv, StandardCharsets.UTF_8)).isEqualTo(PLAYED);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            id,time,lat,lon,tags~a,1711036805,1,-9                     | Line 2: it has 4 values, but the header has 5
            id,time,lat,lon,speed~a,1711036805,30.21,-87.74,3~a,1711036806,-87.74,3~ | Line 3: it has 4 values
            id,time,lat,lon,speed~a,1711036805,1~                      | Line 2: 'lon' is empty
            """)
    void refusesACutRowThoughShortOnesAreAllowed(String csv, String message) {
        options.shortRows = true;
        assertThatThrownBy(() -> read(csv.replace('~', '\n'), false)).hasMessageContaining(message);
    }

    @Test
    void aPatternSpansTheDateAndTheTime() throws IOException {
        String csv = "id,date,time,lat,lon\na,20240321,160005,1,2\n";
        options.timeFormat = "seconds";
        assertThatThrownBy(() -> read(csv, false)).hasMessageContaining("as a time on the date '20240321'");
        options.timeFormat = "yyyyMMdd HHmmss";
        assertThat(dryRun(csv, StandardCharsets.UTF_8)).contains("\"seq\":1711036805000");
    }

    @Test
    void aZonesNameMustBeOneOfTheGivenZone() throws IOException {
        options.timeFormat = "yyyy-MM-dd HH:mm z";
        assertThat(timeOf("2024-11-03 01:10 UTC")).isEqualTo("2024-11-03T01:10:00Z");
        assertThat(timeOf("2024-11-03 01:10 GMT+02:00")).isEqualTo("2024-11-02T23:10:00Z");
        assertThat(timeOf("2024-11-03 01:10 Asia/Kolkata")).isEqualTo("2024-11-02T19:40:00Z");
        assertThatThrownBy(() -> timeOf("2024-11-03 01:10 IST")).hasMessageContainingAll("Line 2", "--zone");
        options.zone = ZoneId.of("America/New_York");
        assertThat(timeOf("2024-11-03 01:10 EDT")).isEqualTo("2024-11-03T05:10:00Z");
        assertThat(timeOf("2024-11-03 01:10 EST")).isEqualTo("2024-11-03T06:10:00Z");
        options.zone = ZoneId.of("Asia/Shanghai");
        assertThat(timeOf("2024-11-03 09:00 CST")).isEqualTo("2024-11-03T01:00:00Z");
    }

    @Test
    void inAFileThatRunsBackwardsTheEarlierRowWins() throws IOException {
        List<Step> steps = read(HEADER + "a,1711036805,3,3\na,1711036805,2,2\na,1711036800,1,1\n", false);
        assertThat(steps).extracting(Step::line).containsExactly(4L, 3L, 2L);
    }

    @Test
    void takesTheSpeedAndNotItsAccuracyInTheUnitThatItsNameHas() throws IOException {
        String csv =
                "id,time,lat,lon,speed_accuracy_mps,speed_kmh_gps,speed_miles_per_hour,v_cmps\na,1711036805,1,2,1,36,100,7";
        assertThat(dryRun(csv, StandardCharsets.UTF_8)).contains("\"speed\":10}");
        options.columns.put(Column.SPEED, "speed_miles_per_hour");
        assertThat(dryRun(csv, StandardCharsets.UTF_8)).contains("\"speed\":44.704}");
        assertThat(SpeedUnit.of("speed_m_per_sec")).isEqualTo(SpeedUnit.MPS);
        options.columns.put(Column.SPEED, "v_cmps");
        assertThatThrownBy(() -> read(csv, false)).hasMessageContaining("in none of the units");
    }

    @Test
    void aFixTimeThatTheClusterWouldRefuseIsABadLine() {
        String trace =
                "{\"at\":0,\"op\":\"update\",\"id\":\"a\",\"seq\":1,\"lon\":1,\"lat\":2,\"fixTime\":1714550400000000}";
        assertThatThrownBy(() -> read(trace, false)).hasMessageContainingAll("Line 1", "microseconds");
    }

    @Test
    void soIsOneThatItWouldRefuseInALoad() throws IOException {
        Path file = Files.writeString(
                folder.resolve("trace"),
                "{\"at\":0,\"op\":\"update\",\"id\":\"a\",\"seq\":1,\"lon\":1,\"lat\":2,\"fixTime\":0}");
        assertThatThrownBy(() -> Traces.read(file, options, false, false, notes::add))
                .hasMessageContainingAll("Line 1", "leave it out");
    }

    @ParameterizedTest
    @ValueSource(ints = {6_000, 20_000})
    void aFileThatDoesNotFitInMemoryIsRefused(int rows) throws IOException {
        Path file = Files.writeString(folder.resolve("trace"), HEADER + "a,1711036805,1,2\n".repeat(rows));
        assertThatThrownBy(() -> Traces.read(file, options, true, false, new Room(1 << 20), notes::add))
                .hasMessageContainingAll("1 MB of memory", "-Xmx");
        assertThat(Traces.read(file, options, true, false, new Room(8 << 20), notes::add))
                .hasSize(rows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-33.45,-70.66,S,W", "-999.9,-999.9,,", "0,0,NA,NA"})
    void oddRowsHideNoHemispheres(String odd) {
        String csv = "id,time,lat,lon,h1,h2\na,1711036805,33.45,70.66,S,W\nb,1711036805," + odd + "\n";
        assertThatThrownBy(() -> read(csv, true)).hasMessageContaining("look like hemispheres");
    }

    @Test
    void aFilesOwnHeaderMayRepeatBesideTheNamesGiven() throws IOException {
        options.header = List.of("id", "time", "lat", "lon");
        assertThat(read("Plate,When,lat,lon\na,1711036805,1,2\n".repeat(2), false))
                .hasSize(2);
    }

    @Test
    void readsTheFixesThatStandBeforeTheHeader() throws IOException {
        String csv = "Fixes,of March,2024\nbike,1711036800,1,1\ncar,1711036801,2,2\n" + HEADER + "van,1711036802,3,3\n";
        assertThat(read(csv, false)).extracting(Step::line).containsExactly(2L, 3L, 5L);
    }

    @Test
    void aBadLineBeforeTheHeaderIsNoTitle() {
        assertThatThrownBy(() -> read("bike,1711036800,1,1\ncar,1711036801,,\n" + HEADER, false))
                .hasMessageContaining("Line 2");
    }

    @Test
    void aFileThatIsSortedByIdDoesNotRunBackwards() throws IOException {
        List<Step> steps = read(HEADER + "a,1711036805,1,1\na,1711036805,2,2\nb,1711036800,3,3\n", false);
        assertThat(steps).extracting(Step::line).containsExactly(4L, 2L, 3L);
    }

    @Test
    void aQuoteThatNeverClosesTakesBoundedMemory() {
        String csv = HEADER + "a,1711036805,1,\"\n" + "b,1711036805,1,2\n".repeat(300_000);
        assertThatThrownBy(() -> read(csv, true)).hasMessageContainingAll("Line 2", "4 million characters");
    }

    @Test
    void chosenColumnsBecomeFields() throws IOException {
        options.fields = List.of("battery=SoC", "seats");
        String csv = "id;time;lat;lon;SoC (%);Seats\na;1711036805;1;2;41,5;4\na;1711036806;1;2;;4\n";

        assertThat(dryRun(csv, StandardCharsets.UTF_8))
                .contains("\"fields\":{\"battery\":41.5,\"seats\":4}", "\"fields\":{\"seats\":4}");
        assertThatThrownBy(() -> read(csv + "a;1711036807;1;2;1,234;4\n", false))
                .hasMessageContainingAll("Line 4", "SoC");
        assertThatThrownBy(() -> read(csv + "id;time;lat;lon;Seats;SoC (%)\n", true))
                .hasMessageContaining("Line 4 is a header with other columns");
        assertThatThrownBy(() -> read(HEADER, true)).hasMessageContaining("--field needs one column");
    }

    @Test
    void aPointMaySeparateThousandsBesideDecimalCommas() throws IOException {
        options.fields = List.of("km");
        String start = "id;time;lat;lon;km\na;1711036805;";

        assertThatThrownBy(() -> read(start + "52,5;13,4;12.345\n", false))
                .hasMessageContainingAll("Line 2", "km", "thousands");
        assertThat(dryRun(start + "52.5;13.4;12.345\n", StandardCharsets.UTF_8)).contains("\"km\":12.345");
    }

    @Test
    void aCommaIsTheDecimalSignOfFieldsBesideDecimalCommas() throws IOException {
        options.fields = List.of("volts");
        String csv = "id;time;lat;lon;volts\na;1711036805;52;13;12,612\na;1711036806;52;13,4;12\n";

        assertThat(dryRun(csv, StandardCharsets.UTF_8)).contains("\"volts\":12.612");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,time,km,lat,lon,fault~a,1711036805,999,52.5,13.4,~a,1711036806,1,002,52.5,13.4,~",
                "id,time,km,lat,lon,fault~~a,1711036806,1,002,52.5,13.4,~",
                "id,time,km,lat,lon,~a,1711036805,999,52.5,13.4~a,1711036806,1,002,52.5,13.4~",
                "id,time,lat,lon,speed,heading~~a,1711036806,52,5,13,3,,~",
                "id,time,lat,lon,tags,fault~~a,1711036806,52.5,13.4,free,van,~"
            })
    void refusesAShiftedRowWhoseLastColumnIsEmpty(String csv) {
        assertThatThrownBy(() -> read(csv.replace('~', '\n'), false)).hasMessageContainingAll("Line 3", "Put quotes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,time,lat,lon,note~a,1711036805,52.5,13.4,x,~",
                "id,time,km,lat,lon,~a,1711036805,9,52.5,13.4,~"
            })
    void readsSpareSeparatorsThatCanHideNoShift(String csv) throws IOException {
        assertThat(dryRun(csv.replace('~', '\n'), StandardCharsets.UTF_8)).contains("\"lon\":13.4,\"lat\":52.5");
    }

    @Test
    void playsOneObjectsLinesOfOneTimeByTheirVersions() throws IOException {
        String lines = """
                {"at":5,"op":"update","id":"Aa","epoch":1,"seq":1,"lon":1,"lat":1}
                {"at":5,"op":"update","id":"BB","seq":9,"lon":1,"lat":1}
                {"at":5,"op":"remove","id":"Aa","seq":3}
                {"at":5,"op":"update","id":"Aa","seq":2,"lon":1,"lat":1}
                {"at":0,"op":"update","id":"Aa","seq":7,"lon":1,"lat":1}
                """;

        assertThat(read(lines, false)).map(Step::line).containsExactly(5L, 4L, 3L, 1L, 2L);
    }

    @Test
    void aMarkStaysBehindTheLinesOfItsTimeThatItFollowed() throws IOException {
        String lines = """
                {"at":5,"op":"remove","id":"a","seq":3}
                {"at":5,"op":"mark","id":"a","add":["banned"],"key":"k"}
                {"at":5,"op":"update","id":"a","seq":2,"lon":1,"lat":1}
                {"at":5,"op":"update","id":"a","seq":4,"lon":1,"lat":1}
                """;

        assertThat(read(lines, false)).map(Step::line).containsExactly(3L, 1L, 2L, 4L);
    }

    @Test
    void refusesOptionsOfCsvForJsonLines() {
        options.noteGiven(new CommandLine(options).parseArgs("--ttl", "60"));

        assertThatThrownBy(() -> read("{\"at\":0,\"op\":\"remove\",\"id\":\"a\",\"seq\":3}", false))
                .hasMessageContainingAll("JSON Lines", "--ttl");
    }

    private List<String> tagsOf(String cell) throws IOException {
        String csv = "id,time,lat,lon,tags\na,1711036805,1,2,\"" + cell.replace("\"", "\"\"") + "\"";
        return ((Step.Fix) read(csv, false).get(0)).tags().getValuesList();
    }

    private String timeOf(String time) throws IOException {
        Step fix = read(HEADER + "a,\"" + time + "\",1,2", false).get(0);
        return Instant.ofEpochMilli(((Step.Fix) fix).seq()).toString();
    }

    private List<Step> read(String text, boolean skipBadLines) throws IOException {
        return Traces.read(Files.writeString(folder.resolve("trace"), text), options, skipBadLines, true, notes::add);
    }

    private String dryRun(String text, Charset charset) throws IOException {
        var out = new ByteArrayOutputStream();
        try (var json = Json.generator(out)) {
            for (Step step : Traces.read(
                    Files.writeString(folder.resolve("trace"), text, charset), options, false, false, notes::add)) {
                step.print(json);
            }
        }
        return out.toString(StandardCharsets.UTF_8);
    }
}
