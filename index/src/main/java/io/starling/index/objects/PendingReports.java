package io.starling.index.objects;

import static io.starling.index.objects.ObjectTable.WORDS;

import com.google.protobuf.ByteString;
import io.starling.index.store.Hashes;
import io.starling.index.store.Packed;
import io.starling.model.ObjectState;
import io.starling.model.geo.Place;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reports that wait for others, in their order, so that their cache misses can overlap. Each is laid out like a record. */
final class PendingReports {
    // In place of the number of a report's labels, among those that wait here.
    static final int SAME_LABELS = -1;
    static final int REMOVED = -2;

    long[] words = {};

    /** The ids that came with reports, one after another. */
    byte[] ids = {};

    /** The same for encoded labels, with where each ends after a first 0, and their hashes. */
    byte[] encodings = {};

    int[] encodingEnds = {0};
    int[] hashes = {};
    int labeled;

    private int[] idEnds = {0};
    private int size;
    private @Nullable ByteString lastLabels;

    int size() {
        return size;
    }

    int key(int index) {
        return Packed.high(words[index * WORDS + ObjectTable.KEY_AND_LABELS]);
    }

    int labels(int index) {
        return Packed.low(words[index * WORDS + ObjectTable.KEY_AND_LABELS]);
    }

    long expires(int index) {
        return words[index * WORDS + ObjectTable.EXPIRES];
    }

    int idStart(int index) {
        return idEnds[index];
    }

    int idLength(int index) {
        return idEnds[index + 1] - idEnds[index];
    }

    void addReport(ObjectState report) {
        ByteString labels = report.labels;
        int at = add(report.key, labels == null ? SAME_LABELS : addLabels(labels));
        long[] into = words;
        into[at + ObjectTable.PLACE] = Place.of(report.lonE7, report.latE7);
        into[at + ObjectTable.MOTION] = Motion.of(report);
        into[at + ObjectTable.EXPIRES] = report.expires;
        into[at + ObjectTable.EPOCH] = report.epoch;
        into[at + ObjectTable.SEQ] = report.seq;
        into[at + ObjectTable.REPORTED] = report.reported;
        if (report.idLength > 0) {
            addId(report);
        }
    }

    void addRemoval(int key) {
        add(key, REMOVED);
    }

    void clear() {
        size = 0;
        labeled = 0;
        lastLabels = null;
    }

    int encodedBytes() {
        return encodingEnds[labeled];
    }

    @SuppressWarnings("ReferenceEquality") // A feed gives one instance for all objects that share a set.
    private int addLabels(ByteString labels) {
        if (labels == lastLabels) {
            return labeled - 1;
        }
        lastLabels = labels;
        if (labeled == hashes.length) {
            hashes = Arrays.copyOf(hashes, 2 * labeled + 1);
            encodingEnds = Arrays.copyOf(encodingEnds, hashes.length + 1);
        }
        int start = encodedBytes();
        int end = start + labels.size();
        if (end > encodings.length) {
            encodings = Arrays.copyOf(encodings, end + end / 2);
        }
        labels.copyTo(encodings, start);
        hashes[labeled] = Hashes.of(encodings, start, end - start);
        encodingEnds[labeled + 1] = end;
        return labeled++;
    }

    private int add(int key, int labels) {
        int at = size * WORDS;
        if (at == words.length) {
            grow();
        }
        words[at + ObjectTable.KEY_AND_LABELS] = Packed.of(key, labels);
        idEnds[size + 1] = idEnds[size];
        size++;
        return at;
    }

    private void grow() {
        words = Arrays.copyOf(words, Math.max(1, 2 * size) * WORDS);
        idEnds = Arrays.copyOf(idEnds, words.length / WORDS + 1);
    }

    private void addId(ObjectState report) {
        int start = idEnds[size];
        idEnds[size] += report.idLength;
        if (idEnds[size] > ids.length) {
            ids = Arrays.copyOf(ids, 2 * idEnds[size]);
        }
        System.arraycopy(report.idBytes, report.idOffset, ids, start, report.idLength);
    }
}
