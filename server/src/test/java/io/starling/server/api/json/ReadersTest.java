package io.starling.server.api.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Query;
import io.starling.model.BadInput;
import io.starling.model.Limits;
import io.starling.model.QueryRules;
import io.starling.model.WriteRules;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON is written here with single quotes, and with one char for each byte. */
class ReadersTest {
    private static final String RING = "[[0,0],[1,0],[1,1],[0,0]]";
    private static final String POLYGON = "{'type':'Polygon','coordinates':[" + RING + "]}";

    private static byte[] bytes(String json) {
        return json.replace('\'', '"').getBytes(ISO_8859_1);
    }

    private static Line line(String json) {
        return Lines.parse(bytes(json), 0, json.length());
    }

    private static Query within(String geoJson) {
        return QueryReader.parse(bytes("{'within':" + geoJson + "}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'id':'a'}                                          | op is missing
            {'op':'move','id':'a'}                              | but is 'move'
            {'op':'update','id':'a','seq':1,'lon':1}            | lat is missing
            {'op':'update','lng':1,'id':'a'}                    | unknown field 'lng'; the fields of update are id,
            {'op':'remove','id':'a','seq':1,'lon':1}            | unknown field 'lon'
            {'id':'a','lon':1,'lon':2}                          | lon is given twice
            {'lon':null,'id':'a'}                               | lon must be a number, but is null
            {'lon':'1','id':'a'}                                | lon must be a number, but is a string
            {'id':'a','lon':NaN}                                | near 'lon': Non-standard token 'NaN'
            {'id':'a','lon':1e999}                              | lon is too large
            {'id':'a','seq':1.5}                                | seq must be a whole number
            {'id':'a','seq':-1}                                 | seq must be a whole number from 0
            {'id':'a','seq':1e999999999}                        | seq must be a whole number
            {'id':'a','seq':9223372036854775808}                | seq must be a whole number
            {'id':'a','tags':'free'}                            | tags must be an array of strings
            {'id':'a','tags':['x',3]}                           | tags[1] must be a string
            {'id':'a','key':'\\ud800'}                          | key has a lone surrogate
            {'id':'a','key':'\u00c0\u00af'}                     | not valid UTF-8
            {'id':'a','if':{'non':['x']}}                       | unknown field 'if.non'
            {'id':'a','seq':1                                   | cut off
            {'op':'remove','id':'a','seq':1}{}                  | more follows
            {'op':'remove','id':'a','\\u001b[2J\\n':1}          | unknown field '\\u001b[2J\\u000a'
            """)
    void aBadLineNamesItsFieldAndCause(String json, String error) {
        assertThat(line(json)).isInstanceOfSatisfying(Line.Bad.class, bad -> {
            assertThat(bad.error()).contains(error);
            assertThat(bad.id()).isEqualTo("a");
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                                     | there is no JSON
            []                                                                     | must be an object
            {}                                                                     | needs one of
            {'nearest':{'lon':1,'lat':2}}                                          | nearest.k is missing
            {'nearest':{'lon':1,'lat':2,'k':1001}}                                 | from 1 to 1000
            {'nearest':{'lon':37,'lat':-122,'k':1}}                                | swapped
            {'circle':{'lat':2,'meters':1}}                                        | circle.lon is missing
            {'circle':{'lon':1,'lat':2,'meters':-1}}                               | circle.meters must be
            {'circle':{'lon':1,'lat':2,'meters':1},'aheadSeconds':121}             | from 0 to 120
            {'circle':{},'nearest':{}}                                             | second shape
            {'filters':{}}                                                         | unknown field 'filters'
            {'filter':{'al':['x']}}                                                | unknown field 'filter.al'
            {'filter':null}                                                        | filter must be an object
            {'within':{'type':'Point','coordinates':[1,2]}}                        | has the type 'Point'
            {'within':{'type':'Polygon','coordinates':[[0,0],[1,1]]}}              | must be nested as
            {'within':{'type':'Polygon','coordinates':[[[0,0],[1]]]}}              | coordinates[0][1] has a lon but no lat
            {'within':{'type':'Polygon','coordinates':[[[0,0],[1,0],[0,0]]]}}      | needs 4 or more
            {'within':{'type':'Polygon','coordinates':[[[0,0],[1,0],[1,1],[0,1]]]}}| not closed
            {'within':{'type':'Polygon','filter':{}}}                              | belongs beside within
            {'within':{'type':'Feature','geometry':null}}                          | no polygon
            {'within':{'type':'FeatureCollection','features':[]}}                  | no polygon
            """)
    void aBadQueryNamesItsFieldAndCause(String json, String error) {
        assertThatThrownBy(() -> QueryReader.parse(bytes(json)))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(error);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'coordinates':[[[0,0,5],[1,0,5,2],[1.0,1e0,5],[0,0,6]]],'bbox':[0,0,1,1],'type':'Polygon'}",
                "{'type':'MultiPolygon','coordinates':[[" + RING + "]]}",
                "{'type':'MultiPolygon','coordinates':[[[]],[" + RING + "]]}",
                "{'type':'Polygon','coordinates':[[[0,0,0,null],[1,0,null],[1,1],[0,0]]]}",
                "{'type':'GeometryCollection','geometries':[{'type':'Polygon','coordinates':null},"
                        + "{'type':'Polygon','coordinates':[[]]}," + POLYGON + "]}",
                "{'type':'Feature','id':7,'properties':{'type':'x','filter':null},'geometry':" + POLYGON + "}",
                "{'crs':{'type':'name'},'features':[{'geometry':" + POLYGON
                        + ",'type':'Feature'}],'type':'FeatureCollection'}",
                "{'type':'GeometryCollection','geometries':[" + POLYGON + "]}",
                "{'geometries':[{'coordinates':[[1,1],[2,2]],'type':'LineString'}," + POLYGON
                        + ",{'type':'GeometryCollection','geometries':[{'type':'Point','coordinates':[1,1]}]}],"
                        + "'type':'GeometryCollection'}",
                "{'type':'FeatureCollection','features':[{'type':'Feature','geometry':null},{'type':'Feature','geometry':"
                        + POLYGON + "},{'type':'Feature','geometry':{'type':'Polygon','coordinates':[]}}]}"
            })
    void geoJsonIsTakenAsToolsWriteIt(String geoJson) {
        assertThat(within(geoJson)).isEqualTo(within(POLYGON));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'name','properties':{'name':'EPSG:4301'}}",
                "{'type':'name','properties':{'name':'WGS 84 / UTM zone 33N'}}",
                "{'type':'name','properties':{'name':'EPSG:104326'}}",
                "{'type':'link','properties':{'href':'http://spatialreference.org/ref/epsg/4301/proj4/'}}",
                "{'type':'EPSG','properties':{'code':4301}}",
                "'EPSG:4301'"
            })
    void anotherDatumIsRefusedAtAnyDepth(String crs) {
        String marked = "{'crs':" + crs + "," + POLYGON.substring(1);

        for (String geoJson : List.of(
                marked,
                "{'type':'Feature','geometry':" + marked + "}",
                "{'type':'GeometryCollection','geometries':[" + marked + "]}",
                "{'type':'FeatureCollection','features':[],'crs':" + crs + "}")) {
            assertThatThrownBy(() -> within(geoJson)).hasMessageContainingAll("the crs is", "ogr2ogr");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'GeometryCollection','geometries':[{'type':'Point','coordinates':[1,1]}]}",
                "{'type':'FeatureCollection','features':[{'type':'Feature','geometry':" + POLYGON
                        + "},{'type':'Feature','geometry':{'type':'Point','coordinates':[1,1]}}]}"
            })
    void aPointThatIsNotLeftOverFromAPolygonIsAnError(String geoJson) {
        assertThatThrownBy(() -> within(geoJson)).hasMessageContainingAll("'Point'", "an area is a Polygon");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            an island              | [[5,5],[6,5],[6,6],[5,5]]        | false
            an island that touches | [[4,0],[6,0],[4,4],[4,0]]        | false
            in a bay               | [[1,3],[3,3],[2,4],[1,3]]        | false
            around the outer ring  | [[-9,-9],[9,-9],[0,19],[-9,-9]]  | false
            inside                 | [[1,1],[3,1],[2,1.5],[1,1]]      | true
            all on the outer ring  | [[0,0],[4,0],[2,2],[0,0]]        | true
            poking out             | [[-0.001,1],[1,1],[1,2],[-0.001,1]] | true
            """)
    void aHoleMustLieInItsOuterRing(String what, String hole, boolean valid) {
        String area = "{'type':'Polygon','coordinates':[[[0,0],[4,0],[4,4],[2,2],[0,4],[0,0]]," + hole + "]}";
        if (valid) {
            assertThat(within(area).getWithin().getPolygons(0).getRingsCount()).isEqualTo(2);
        } else {
            assertThatThrownBy(() -> within(area)).hasMessageContainingAll("ring 1 of polygon 0", "MultiPolygon");
        }
    }

    @Test
    void rangesAreCheckedAfterRounding() {
        String area = "{'type':'Polygon','coordinates':[[[0,0],[%s,0],[0,-90.00000004],[0,0]]]}";
        assertThat(within(area.formatted("180.00000000000006")).hasWithin()).isTrue();
        assertThatThrownBy(() -> within(area.formatted("180.0000001"))).hasMessageContaining("from -180 to 180");
        assertThatThrownBy(() -> within(area.formatted("609.4967296"))).hasMessageContaining("from -180 to 180");
    }

    @Test
    void aNullSpeedOrHeadingIsAbsent() {
        String update = "{'op':'update','id':'a','seq':1,'lon':1,'lat':2";
        byte[] with = bytes(update + ",'speed':null,'heading':null}");
        byte[] without = bytes(update + "}");
        assertThat(Lines.parse(with, 0, with.length)).isEqualTo(Lines.parse(without, 0, without.length));
    }

    @Test
    void soAreAllFieldsOfASchemaThatAreNotSet() {
        String unset = ",'epoch':null,'tags':null,'ttlSeconds':null,'fixTime':null,'speed':null";
        String update = "{'op':'update','id':'a','seq':1,'lon':1,'lat':2";
        String remove = "{'op':'remove','id':'a','seq':1";

        assertThat(alone(update + unset + "}")).isInstanceOf(Line.Writing.class).isEqualTo(alone(update + "}"));
        assertThat(alone(remove + unset + ",'lon':null}")).isEqualTo(alone(remove + "}"));
        assertThat(alone("{'op':'remove','id':'a','seq':null}")).isInstanceOf(Line.Bad.class);
        assertThat(alone("{'op':'mark','id':'a','add':['x'],'ttlSeconds':null}"))
                .isInstanceOf(Line.Bad.class);
    }

    private static Line alone(String line) {
        return Lines.parse(bytes(line), 0, bytes(line).length);
    }

    @Test
    void aGeoJsonFileIsReadOnItsOwn() {
        assertThat(QueryReader.parseArea(bytes(POLYGON)))
                .isEqualTo(within(POLYGON).getWithin());
        assertThatThrownBy(() -> QueryReader.parseArea(bytes("`"))).hasMessageContaining("at byte 1:");
        assertThatThrownBy(() -> QueryReader.parseArea(bytes(POLYGON + ",'sampleOneIn':2")))
                .isInstanceOf(BadInput.class);
    }

    @Test
    void limitsAreNamed() {
        assertThatThrownBy(() -> within("{'coordinates':[[" + "[0,0],".repeat(Limits.CORNERS + 1)))
                .hasMessageContaining("limit of 250000 corners");
        assertThatThrownBy(() -> within("{'properties':" + "[".repeat(100_000)))
                .hasMessageContainingAll("nesting depth", "(32)");
        assertThatThrownBy(() -> within("{'properties':{'" + "x".repeat(1025) + "':1}}"))
                .hasMessageContainingAll("Name length", "(1024)");
        assertThatThrownBy(() -> QueryReader.parse(bytes("{'exclude':[" + "'a',".repeat(Limits.EXCLUDES + 1))))
                .hasMessageContaining("limit of 10000 entries");
    }

    @Test
    void traceLinesCarryTheirTime() {
        assertThat(line("{'at':12.5,'seq':7.0,'id':'a','op':'remove'}"))
                .isInstanceOfSatisfying(Line.Writing.class, writing -> {
                    assertThat(writing.atMs()).isEqualTo(12.5);
                    assertThat(writing.write().getSeq()).isEqualTo(7);
                });
    }

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void damagedInputIsReadOrRefusedInPlainWords(long seed) {
        List<String> samples = List.of(
                "{'op':'update','id':'a','seq':7,'lon':13.4,'lat':52.5,'speed':1,'heading':9,'tags':['x'],'ttlSeconds':3}",
                "{'op':'mark','id':'a','add':['c'],'drop':['r'],'if':{'all':['f'],'none':['c']},'key':'k'}",
                "{'op':'watch','query':'q','version':1,'nearest':{'lon':1,'lat':2,'k':5},'exclude':['b'],'changes':true}",
                "{'op':'watch','query':'q','within':{'type':'Feature','properties':{},'geometry':" + POLYGON + "}}");
        List<String> splinters =
                List.of("null", "[", "]", "{", "}", "'", ",", ":", "-", "e9", "\\u", "\\ud83d", "[]", "");
        var random = new Random(seed);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            var json = new StringBuilder(samples.get(random.nextInt(samples.size())));
            for (int damage = random.nextInt(3); damage >= 0; damage--) {
                int at = random.nextInt(json.length());
                json.replace(
                        at,
                        at + random.nextInt(5),
                        random.nextInt(4) == 0
                                ? String.valueOf((char) random.nextInt(256))
                                : splinters.get(random.nextInt(splinters.size())));
            }
            String error = errorOf(line(json.toString()));
            assertThat(error).as("%s", json).doesNotContain("Feature.", "Constraints", "Source:");
            assertThat(error.chars()).as("%s", json).noneMatch(Character::isISOControl);
            refused += error.isEmpty() ? 0 : 1;
        }
        assertThat(refused).isBetween(10_000, 19_900);
    }

    private static String errorOf(Line line) {
        try {
            if (line instanceof Line.Writing writing) {
                WriteRules.check(writing.write());
            } else if (line instanceof Line.Watching watching) {
                QueryRules.check(watching.op().getWatch().getQuery());
            }
            return line instanceof Line.Bad bad ? bad.error() : "";
        } catch (BadInput bad) {
            return bad.getMessage();
        }
    }
}
