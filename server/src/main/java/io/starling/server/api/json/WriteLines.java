package io.starling.server.api.json;

import io.starling.cluster.port.Writes;

/** Encodes lines of {@code /v1/write} that get no outcomes. */
public final class WriteLines implements Lines.Taker {
    private final ByteBuilder request = new ByteBuilder();

    private WriteLines() {}

    /** Leaves out the lines that are no writes. */
    public static Writes encode(ByteBuilder lines) {
        var taker = new WriteLines();
        Lines.readAll(lines.array(), 0, lines.size(), taker);
        return new Writes(taker.request.array(), taker.request.size());
    }

    @Override
    public void take(WriteDraft write) {
        write.addTo(request);
    }

    @Override
    public void take(Line line) {}
}
