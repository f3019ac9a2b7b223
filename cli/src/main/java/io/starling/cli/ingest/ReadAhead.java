package io.starling.cli.ingest;

import com.google.common.base.Splitter;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * What a commit tells of the records past its offset: how far the reader had gone on, and where the parked objects' records begin. The
 * next reader skips all others. They may be of any age, and a removal that came again would hit a later object with its id.
 */
final class ReadAhead {
    /** So many beginnings fit in a commit, whose text brokers limit to 4,096 bytes by default. */
    static final int MOST_BEGINNINGS = 600;

    private static final int MOST_CHARS = 6 * MOST_BEGINNINGS;
    private static final int RADIX = 36;
    private static final String LABEL = " read-ahead:";

    /** The steps from the offset to each beginning and then to the end, and the epoch there. */
    private static final Pattern WORDS = Pattern.compile(LABEL + "([0-9a-z,]+)@(\\d{1,9})");

    /** It is committed again until the reader has passed the end. */
    final OffsetAndMetadata start;

    final String words;
    final long end;
    private final int epoch;
    private final Set<Long> beginnings = new HashSet<>();
    private final Set<String> parkedIds = new HashSet<>();

    private ReadAhead(OffsetAndMetadata start, Matcher found) {
        this.start = start;
        words = found.group();
        epoch = Integer.parseInt(found.group(2));
        long offset = start.offset();
        for (String step : Splitter.on(',').split(found.group(1))) {
            beginnings.add(offset);
            offset += Long.parseLong(step, RADIX);
        }
        end = offset;
    }

    /** @param start the commit's offset, with its epoch */
    static Optional<ReadAhead> of(OffsetAndMetadata start, String metadata) {
        Matcher found = WORDS.matcher(metadata);
        return found.find() ? Optional.of(new ReadAhead(start, found)) : Optional.empty();
    }

    /** For a commit of the first of these rising offsets. If they do not all fit, it ends at the first that does not. */
    static String inWords(long first, Iterable<Long> beginnings, OffsetAndMetadata next) {
        var steps = new StringBuilder();
        long last = first;
        long end = next.offset();
        for (long offset : beginnings) {
            if (offset >= end || steps.length() > MOST_CHARS) {
                end = Math.min(end, offset);
                break;
            } else if (offset > last) {
                steps.append(Long.toString(offset - last, RADIX)).append(',');
                last = offset;
            }
        }
        steps.append(Long.toString(end - last, RADIX));
        return next.leaderEpoch().map(known -> LABEL + steps + "@" + known).orElse("");
    }

    /** Ask about each record in order. One of a later epoch has taken the place of another, in a log that was cut short. */
    boolean hasDone(ConsumerRecord<?, ?> record, String id) {
        if (beginnings.contains(record.offset())) {
            parkedIds.add(id);
        }
        return record.offset() < end
                && record.leaderEpoch().orElse(Integer.MAX_VALUE) <= epoch
                && !parkedIds.contains(id);
    }
}
