package io.starling.server.api.http;

import io.starling.model.Limits;
import io.starling.server.api.json.Line;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Passes a body's lines to a stream, whether the request opened the stream or came later. */
final class WatchBody implements Body {
    private final WatchStream stream;
    private final Exchange.Use<Long> taken;
    private final LineSplitter splitter;
    private final List<Line> lines = new ArrayList<>();
    private long count;

    /** @param taken gets the number of lines once the stream has them all */
    WatchBody(Exchange exchange, WatchStream stream, Exchange.Use<Long> taken) {
        this.stream = stream;
        this.taken = taken;
        splitter = new LineSplitter(Limits.MESSAGE_BYTES, exchange.memory, lines::add);
    }

    @Override
    public void chunk(byte[] bytes) {
        splitter.chunk(bytes);
        submit();
    }

    @Override
    public void end() throws IOException {
        splitter.endLine();
        submit();
        taken.accept(count);
    }

    private void submit() {
        if (!lines.isEmpty()) {
            stream.submit(lines);
            count += lines.size();
            lines.clear();
        }
    }
}
