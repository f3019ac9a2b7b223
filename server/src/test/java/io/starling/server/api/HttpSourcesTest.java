package io.starling.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A source's life over HTTP, on a real node. */
@Timeout(Served.PATIENCE_SECONDS)
class HttpSourcesTest {
    private static final String QUERY = "{'nearest':{'lon':1,'lat':1,'k':1}}";

    @Test
    void aPartThatNobodyReadsMakesResultsStaleUntilTheSourceIsRetired(@TempDir Path data) throws Exception {
        try (var node = new OneNode(data);
                var served = new Served(node.ports)) {
            String snapshot = post(served, "/v1/sources", "{'source':'q'}", 200).replaceAll("\\D", "");
            String half = "{'source':'q','snapshot':" + snapshot + ",'parts':2,'reads':[0]}";
            assertThat(post(served, "/v1/sources", half.replace("[0]", "[2]"), 400))
                    .contains("count from 0");
            assertThat(post(served, "/v1/sources", half.replace("q", "q".repeat(257)), 400))
                    .contains("256 bytes");

            post(served, "/v1/sources", half, 200);
            assertThat(post(served, "/v1/query", QUERY, 200))
                    .contains("'stale':true,'staleBecause':{'cause':'source','sender':'q'}");

            assertThat(post(served, "/v1/sources/retire", "{'source':'p'}", 200))
                    .contains("'retired':false");
            assertThat(post(served, "/v1/sources/retire", "{'source':'q'}", 200))
                    .contains("'retired':true");
            assertThat(post(served, "/v1/sources", half, 409)).contains("too old");
            assertThat(post(served, "/v1/query", QUERY, 200)).contains("'stale':false");
        }
    }

    @Test
    void aNamedWriteMakesItsOwnPlaceStaleAndNamesItsSender(@TempDir Path data) throws Exception {
        try (var node = new OneNode(data);
                var served = new Served(node.ports)) {
            String write = "{\"op\":\"update\",\"id\":\"car\",\"seq\":1,\"lon\":1,\"lat\":1}";
            String named = Served.rawPost("/v1/waiting/writes?ms=1000&givenUpMs=1", write)
                    .replaceFirst("\r\n", "\r\nStarling-Client: %s\r\n");
            assertThat(served.raw(named.formatted("x".repeat(65)))).contains("400", "at most 64");
            assertThat(served.raw(named.formatted("dispatch"))).contains("{\"takenOver\":true}");

            String elsewhere = "{'circle':{'lon':2,'lat':2,'meters':1000}}";
            while (post(served, "/v1/query", elsewhere, 200).contains("'stale':true")) {}
            assertThat(post(served, "/v1/query", QUERY, 200))
                    .contains("'stale':true,'staleBecause':{'cause':'write','sender':'dispatch'", "'objects':[]");
        }
    }

    private static String post(Served served, String path, String json, int status) throws Exception {
        var response = served.post(path, json.replace('\'', '"'));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
        return response.body().replace('"', '\'');
    }
}
