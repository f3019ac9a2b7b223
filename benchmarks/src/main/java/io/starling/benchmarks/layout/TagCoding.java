package io.starling.benchmarks.layout;

import io.starling.api.Cursor;

/** How a row's tags use the message's dictionary. Each gives the row a code, and may add bytes to its tail. */
enum TagCoding {
    /** No dictionary. The code is the length of the tags. */
    SPELLED {
        @Override
        long write(Texts tags, int row, Dictionary dictionary, Bytes tail) {
            tags.write(row, tail);
            return tags.lengths[row];
        }

        @Override
        void read(int code, Cursor tail, Dictionary dictionary, Texts tags, int row) {
            tags.read(row, tail, code);
        }
    },

    /** The dictionary has whole sets. The code is a set's number. */
    SETS {
        @Override
        long write(Texts tags, int row, Dictionary dictionary, Bytes tail) {
            int number = dictionary.numberOf(tags.bytes, tags.starts[row], tags.lengths[row]);
            if (number == Dictionary.UNLISTED) {
                tags.writeSized(row, tail);
            }
            return number;
        }

        @Override
        void read(int code, Cursor tail, Dictionary dictionary, Texts tags, int row) {
            tags.set(row, tail.bytes(), 0, 0);
            extend(code, tail, dictionary, tags, row);
        }
    },

    /** The dictionary has single tags. The code is their count, and the tail has a number for each. */
    WORDS {
        @Override
        long write(Texts tags, int row, Dictionary dictionary, Bytes tail) {
            int count = 0;
            for (int at = tags.starts[row], end = at + tags.lengths[row]; at < end; count++) {
                int length = 2 + tags.bytes[at + 1]; // The city has no tag whose length takes two bytes.
                int number = dictionary.numberOf(tags.bytes, at, length);
                tail.fixed(number, 1);
                if (number == Dictionary.UNLISTED) {
                    tail.addSized(tags.bytes, at, length);
                }
                at += length;
            }
            return count;
        }

        @Override
        void read(int code, Cursor tail, Dictionary dictionary, Texts tags, int row) {
            tags.set(row, tail.bytes(), 0, 0);
            for (int i = 0; i < code; i++) {
                extend(Byte.toUnsignedInt(tail.oneByte()), tail, dictionary, tags, row);
            }
        }
    },

    /** As {@link #SETS}, but a set that is not listed is written as {@link #WORDS}, behind their count. */
    BOTH {
        @Override
        long write(Texts tags, int row, Dictionary dictionary, Bytes tail) {
            int number = dictionary.numberOf(tags.bytes, tags.starts[row], tags.lengths[row]);
            if (number == Dictionary.UNLISTED) {
                int at = tail.size++;
                tail.array[at] = (byte) WORDS.write(tags, row, dictionary, tail);
            }
            return number;
        }

        @Override
        void read(int code, Cursor tail, Dictionary dictionary, Texts tags, int row) {
            if (code == Dictionary.UNLISTED) {
                WORDS.read(tail.oneByte(), tail, dictionary, tags, row);
            } else {
                SETS.read(code, tail, dictionary, tags, row);
            }
        }
    };

    abstract long write(Texts tags, int row, Dictionary dictionary, Bytes tail);

    abstract void read(int code, Cursor tail, Dictionary dictionary, Texts tags, int row);

    private static void extend(int number, Cursor tail, Dictionary dictionary, Texts tags, int row) {
        if (number == Dictionary.UNLISTED) {
            int length = (int) tail.varint();
            tags.extend(row, tail.bytes(), tail.skip(length), length);
        } else {
            tags.extend(row, tail.bytes(), dictionary.starts[number], dictionary.lengths[number]);
        }
    }
}
