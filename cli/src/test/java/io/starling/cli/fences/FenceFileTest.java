package io.starling.cli.fences;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceOp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FenceFileTest {
    private final List<String> notes = new ArrayList<>();

    @Test
    void anotherFilesZoneDoesNotReplaceItsNamesake() throws IOException {
        assertThatThrownBy(() -> reload("0", 11, "tolls")).hasMessageContainingAll("'0'", "row number", "--replace");
        assertThatThrownBy(() -> reload("Airport", 10, "ranks")).hasMessageContainingAll("'Airport'", "'tolls'");
    }

    @Test
    void aFileMayBeLoadedAgainAndANamedZoneRedrawn() {
        assertThatCode(() -> reload("0", 10, "tolls")).doesNotThrowAnyException();
        assertThatCode(() -> reload("Airport", 11, "tolls")).doesNotThrowAnyException();
    }

    @Test
    void tellsOfFeaturesWithoutAShape() throws IOException {
        String file = "{'features':[" + point("a", 10) + ",{'id':'b','geometry':null},"
                + "{'id':'c','geometry':{'type':'MultiPolygon','coordinates':[]}}]}";

        assertThat(read(file, "tolls")).hasSize(1);
        assertThat(notes).singleElement().asString().contains("without a shape", "[2, 3]");
    }

    @Test
    void refusesAnotherDatum() throws IOException {
        String start = "{'crs':{'type':'name','properties':{'name':'urn:ogc:def:crs:";
        String end = "'}},'features':[" + point("a", 10) + "]}";

        assertThat(read(start + "OGC:1.3:CRS84" + end, "tolls")).hasSize(1);
        assertThat(read(start + "EPSG::4269" + end, "tolls")).hasSize(1);
        assertThatThrownBy(() -> read(start + "EPSG::4301" + end, "tolls")).hasMessageContainingAll("4301", "WGS 84");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'type':'Point','coordinates':[139,35]",
                "'type':'Polygon','coordinates':[[[139,35],[140,35],[140,36],[139,35]]]"
            })
    void refusesItInsideAGeometryToo(String shape) {
        String file = "{'id':'a','geometry':{'crs':{'type':'name','properties':{'name':'EPSG:4301'}}," + shape + "}}";

        assertThatThrownBy(() -> read(file, "tolls")).hasMessageContainingAll("feature 1", "4301", "WGS 84");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'type':'link','properties':{'href':'http://spatialreference.org/ref/epsg/4326/','type':'proj4'}}",
                "{'type':'link','properties':{'href':'http://spatialreference.org/ref/epsg/4326/ogcwkt/'}}",
                "{'type':'link','properties':{'href':'https://epsg.io/4326.proj4'}}",
                "{'type':'name','properties':{'name':'http://www.opengis.net/gml/srs/epsg.xml#4326'}}",
                "{'type':'name','properties':{'name':'http://www.opengis.net/def/crs/OGC/1.3/CRS84'}}",
                "{'type':'name','properties':{'name':'EPSG:4326+5773'}}",
                "{'type':'name','properties':{'name':'GCS_WGS_1984'}}",
                "{'type':'name','properties':{'name':null}}",
                "'EPSG:4326'",
                "null"
            })
    void takesWgs84HoweverItIsNamed(String crs) throws IOException {
        String feature = point("a", 10).replace("'type'", "'crs':" + crs + ",'type'");

        assertThat(read("{'crs':" + crs + ",'features':[" + feature + "]}", "tolls"))
                .hasSize(1);
    }

    @Test
    void namesAWrapperAndAnUnmarkedEncoding() {
        assertThatThrownBy(() -> read("{'ttl':60,'data':{'geofencing_zones':{'features':[]}}}", "tolls"))
                .hasMessageContaining("GBFS");
        assertThatThrownBy(() -> FenceFile.hasOperations("{\"type\":1}".getBytes(StandardCharsets.UTF_16LE)))
                .hasMessageContaining("UTF-8");
    }

    private void reload(String name, int lon, String channel) throws IOException {
        Fence stored = read(point(name, 10), "tolls").get(0).getPut();
        new Namesakes(read(point(name, lon), channel)).check(stored);
    }

    @Test
    void aNumberThatIsNotFiniteGetsNoAdviceForProgrammers() {
        String file = "{'id':'a','geometry':{'type':'Point','coordinates':[NaN,50]}}";

        assertThatThrownBy(() -> read(file, "tolls")).hasMessageNotContaining("enable `");
    }

    private static String point(String id, int lon) {
        return "{'id':'" + id + "','geometry':{'type':'Point','coordinates':[" + lon + ",50]}}";
    }

    private List<FenceOp> read(String json, String channel) throws IOException {
        Fence template = Fence.newBuilder()
                .setChannel(channel)
                .setVersion(1)
                .setCircle(Circle.newBuilder().setMeters(50))
                .build();
        return FenceFile.features(json.replace('\'', '"').getBytes(StandardCharsets.UTF_8), template, null, notes::add);
    }
}
