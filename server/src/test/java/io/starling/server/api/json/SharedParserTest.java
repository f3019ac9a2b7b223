package io.starling.server.api.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.server.api.exchange.LineSplitter;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.guard.Workers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedParserTest {
    /** One char for each byte. */
    private static final List<String> LINES = List.of(
            "{'op':'update','id':'a','seq':1,'lon':13.4,'lat':52.5,'speed':null,'heading':7,'ttlSeconds':3}",
            "{'op':'update','id':'\u00c3\u00a9\\u00e9\\n','epoch':2,'seq':3,'lon':-1,'lat':0,'tags':['x',''],'fixTime':9}",
            "{'op':'remove','id':'b','seq':8}",
            "{'op':'mark','id':'c','add':['m'],'if':{'none':['m']},'key':'k','holder':'h'}",
            "{'op':'watch','query':'q','changes':true,'nearest':{'lon':1,'lat':2,'k':3}}",
            "{'op':'unwatch','query':'q'}",
            "");

    private static final List<String> DAMAGE =
            List.of("\n", "\r", " ", "{", "}", "[", "\"", ",", "\u00ff", "\\ud800", "{}", "\u00ef\u00bb\u00bf");

    @ParameterizedTest(name = "seed {0}")
    @ValueSource(longs = {1, 2, 3})
    void linesMeanInABodyWhatTheyMeanAlone(long seed) {
        var random = new Random(seed);
        var text = new StringBuilder();
        for (int i = 0; i < 5000; i++) {
            var line = new StringBuilder(LINES.get(random.nextInt(LINES.size())).replace('\'', '"'));
            if (random.nextInt(4) == 0) {
                int at = random.nextBoolean() ? line.length() : random.nextInt(line.length() + 1);
                line.insert(at, DAMAGE.get(random.nextInt(DAMAGE.size())));
            }
            text.append(line).append(random.nextInt(30) == 0 ? "" : "\n");
        }
        List<Line> alone = new ArrayList<>();
        for (String line : text.toString().split("\n", -1)) {
            byte[] bytes = line.getBytes(ISO_8859_1);
            if (!Lines.isBlank(bytes, 0, bytes.length)) {
                alone.add(Lines.parse(bytes, 0, bytes.length));
            }
        }
        List<Line> together = new ArrayList<>();
        var splitter = new LineSplitter(1 << 20, new Budget("", 1 << 30).open(), new Workers(1), new Lines.Taker() {
            @Override
            public void take(WriteDraft write) {
                together.add(new Line.Writing(write.build(), Double.NaN));
            }

            @Override
            public void take(Line line) {
                together.add(line);
            }
        });
        byte[] body = text.toString().getBytes(ISO_8859_1);
        for (int from = 0; from < body.length; ) {
            int to = Math.min(body.length, from + 1 + random.nextInt(1 << random.nextInt(12)));
            splitter.chunk(Arrays.copyOfRange(body, from, to));
            from = to;
        }
        splitter.endLine();
        assertThat(together).containsExactlyElementsOf(alone).hasAtLeastOneElementOfType(Line.Bad.class);
    }
}
