package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.starling.model.BadInput;
import io.starling.model.Utf8;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads one JSON document strictly. Each method reads the value that the parser stands on, or throws {@link BadInput}
 * with the path of the field. Only types are judged here; the model's rules judge values.
 */
final class JsonInput {
    /** Jackson's advice to programmers, which means nothing to a caller. */
    interface Reader<T> {
        T read(JsonInput in) throws IOException;
    }

    interface FieldReader {
        void read(String name) throws IOException;
    }

    private final JsonParser parser;

    JsonInput(JsonParser parser) {
        this.parser = parser;
    }

    static <T> T parse(byte[] bytes, int offset, int length, Reader<T> reader) {
        // Jackson lets overlong forms and encoded surrogates pass.
        if (!Utf8.isValid(bytes, offset, offset + length)) {
            throw new BadInput("the text is not valid UTF-8");
        }
        int mark = byteOrderMarkLength(bytes, offset, length);
        try (JsonParser parser = Json.FACTORY.createParser(bytes, offset + mark, length - mark)) {
            return new JsonInput(parser).document(reader);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    static int byteOrderMarkLength(byte[] bytes, int offset, int length) {
        boolean marked = length >= 3
                && bytes[offset] == (byte) 0xef
                && bytes[offset + 1] == (byte) 0xbb
                && bytes[offset + 2] == (byte) 0xbf;
        return marked ? 3 : 0;
    }

    private <T> T document(Reader<T> reader) throws IOException {
        try {
            if (parser.nextToken() == null) {
                throw new BadInput("there is no JSON; send one object");
            }
            T value = reader.read(this);
            if (parser.nextToken() != null) {
                throw new BadInput("more follows the JSON object; send a query alone, and operations one to a line"
                        + " (curl keeps line ends with --data-binary)");
            }
            return value;
        } catch (JsonProcessingException broken) {
            String message = String.valueOf(broken.getOriginalMessage());
            String path = path();
            String where = "at byte " + parser.currentLocation().getByteOffset()
                    + (path.isEmpty() ? "" : ", near " + BadInput.quote(path));
            if (broken instanceof JsonEOFException || message.startsWith("Unexpected end-of-input")) {
                throw BadInput.of("the JSON is cut off %s", where);
            }
            throw BadInput.of("bad JSON %s: %s", where, Json.fault(broken));
        }
    }

    /** Hands each field of an object to the reader, and returns the set of those that it had. */
    long object(FieldNames fields, FieldReader reader) throws IOException {
        return object(fields, reader, name -> {
            throw BadInput.of("unknown field %s; the fields here are %s", BadInput.quote(path()), fields.describe(-1));
        });
    }

    long object(FieldNames fields, FieldReader known, FieldReader unknown) throws IOException {
        expect(token() == JsonToken.START_OBJECT, "an object");
        long seen = 0;
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            long bit = fields.bit(name);
            if ((seen & bit) != 0) {
                throw bad("is given twice");
            }
            seen |= bit;
            parser.nextToken();
            (bit == 0 ? unknown : known).read(name);
        }
        return seen;
    }

    /** Hands the reader each field of an object whose names are the caller's own. */
    void map(int most, FieldReader reader) throws IOException {
        expect(token() == JsonToken.START_OBJECT, "an object");
        List<String> names = new ArrayList<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            if (names.contains(wellFormed(name))) {
                throw bad("is given twice");
            } else if (names.size() == most) {
                throw bad("is over the limit of " + most + " fields");
            }
            names.add(name);
            parser.nextToken();
            reader.read(name);
        }
    }

    /** Call it after an object has been read. */
    void require(FieldNames fields, long seen, long needed) {
        long missing = needed & ~seen;
        if (missing != 0) {
            String path = path();
            throw BadInput.of(
                    "%s%s is missing", path.isEmpty() ? "" : path + ".", fields.describe(Long.lowestOneBit(missing)));
        }
    }

    void startArray() {
        expect(token() == JsonToken.START_ARRAY, "an array");
    }

    /** Steps to an array's next value, or past its end. */
    boolean nextElement() throws IOException {
        return parser.nextToken() != JsonToken.END_ARRAY;
    }

    JsonToken token() {
        return parser.currentToken();
    }

    void skip() throws IOException {
        parser.skipChildren();
    }

    /** For a foreign member of a GeoJSON object. */
    void skipUnlessOtherDatum(String name) throws IOException {
        if (name.equals(Datums.MEMBER)) {
            Datums.check(parser);
        } else {
            skip();
        }
    }

    String text() throws IOException {
        expect(token() == JsonToken.VALUE_STRING, "a string");
        return wellFormed(parser.getText());
    }

    private String wellFormed(String text) {
        for (int i = 0; i < text.length(); ) {
            int point = text.codePointAt(i);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                throw bad("has a lone surrogate, which is no Unicode text");
            }
            i += Character.charCount(point);
        }
        return text;
    }

    /** Adds the same in UTF-8, and most often without making a string. */
    void utf8(ByteBuilder into) throws IOException {
        expect(token() == JsonToken.VALUE_STRING, "a string");
        char[] chars = parser.getTextCharacters();
        int from = parser.getTextOffset();
        int length = parser.getTextLength();
        int start = into.extend(length);
        byte[] bytes = into.array();
        int allBits = 0;
        for (int i = 0; i < length; i++) {
            allBits |= chars[from + i];
            bytes[start + i] = (byte) chars[from + i];
        }
        if (allBits > Byte.MAX_VALUE) {
            into.cut(start);
            into.add(text().getBytes(StandardCharsets.UTF_8));
        }
    }

    List<String> texts(int most) throws IOException {
        List<String> texts = new ArrayList<>(4);
        while (nextText(texts.size(), most)) {
            texts.add(text());
        }
        return texts;
    }

    /** Steps through an array of strings, after so many. Stops at the limit, before a long list can fill the heap. */
    boolean nextText(int count, int most) throws IOException {
        expect(count > 0 || token() == JsonToken.START_ARRAY, "an array of strings");
        boolean more = nextElement();
        if (more && count == most) {
            throw bad("is over the limit of " + most + " entries");
        }
        return more;
    }

    double number() throws IOException {
        expect(token().isNumeric(), "a number");
        double number = parser.getDoubleValue();
        if (!Double.isFinite(number)) {
            throw bad("is too large");
        }
        return number;
    }

    /** Also takes {@code 7.0}, as languages without integers write it. */
    long whole(long least, long most) throws IOException {
        expect(token().isNumeric(), "a whole number");
        try {
            boolean plain = token() == JsonToken.VALUE_NUMBER_INT
                    && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
            long number = plain ? parser.getLongValue() : new BigDecimal(parser.getText()).longValueExact();
            if (number >= least && number <= most) {
                return number;
            }
        } catch (ArithmeticException | NumberFormatException notWhole) {
            // It gets the same words as a number out of range.
        }
        throw bad("must be a whole number from " + least + " to " + most + ", but is "
                + BadInput.quote(parser.getText()));
    }

    boolean flag() {
        expect(token().isBoolean(), "true or false");
        return token() == JsonToken.VALUE_TRUE;
    }

    /** An error that starts with the path of the present value. */
    BadInput bad(String complaint) {
        String path = path();
        return new BadInput((path.isEmpty() ? "the JSON" : path) + " " + complaint);
    }

    private void expect(boolean holds, String wanted) {
        if (!holds) {
            String found = switch (token()) {
                case START_OBJECT -> "an object";
                case START_ARRAY -> "an array";
                case VALUE_STRING -> "a string";
                case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> "a number";
                default -> token().asString();
            };
            throw bad("must be " + wanted + ", but is " + found);
        }
    }

    private String path() {
        StringBuilder path = new StringBuilder();
        for (JsonStreamContext at = parser.getParsingContext(); !at.inRoot(); at = at.getParent()) {
            if (at.hasCurrentName()) {
                path.insert(
                        0,
                        "." + new String(at.getCurrentName().getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8));
            } else if (at.inArray() && at.hasCurrentIndex()) {
                path.insert(0, "[" + at.getCurrentIndex() + "]");
            }
        }
        return path.indexOf(".") == 0 ? path.substring(1) : path.toString();
    }
}
