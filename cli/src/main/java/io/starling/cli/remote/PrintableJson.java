package io.starling.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.starling.model.Printable;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/** Passes JSON on with the same meaning, but escapes the characters that JSON allows and a terminal obeys. */
final class PrintableJson extends FilterOutputStream {
    /** What follows the last ASCII byte, and may be half a character. */
    private final ByteArrayOutputStream held = new ByteArrayOutputStream();

    PrintableJson(OutputStream out) {
        super(out);
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int from, int length) throws IOException {
        int whole = length;
        while (whole > 0 && bytes[from + whole - 1] < 0) {
            whole--;
        }
        if (whole > 0) {
            held.write(bytes, from, whole);
            String text = held.toString(UTF_8);
            held.reset();
            out.write(Printable.lines(text).getBytes(UTF_8));
        }
        held.write(bytes, from + whole, length - whole);
    }
}
