package io.starling.server.api.standby;

import com.google.common.base.Splitter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.starling.server.api.guard.Caller;
import io.starling.server.api.guard.Grants;
import io.starling.server.api.guard.Role;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a node that stands by sends on a link, each message after its length. A question is empty or ends in a zero, and
 * comes back after the answer. It may list connections with the bytes passed on each, which the gateway replaces by
 * those that it has read. Stalls are the numbers of the callers who keep replies waiting. Any other has the link's id
 * and lines of words: the origins, then {@code open} or {@code tokens} with the limit of connections, then each digest
 * with its space and roles.
 */
final class LinkMessages {
    /** Among the stalls, it asks the gateway to answer the writes of all callers, and to hang up. Release 0.7.0 ignores it. */
    static final int STOPPING = 0;

    private static final String OPEN = "open";
    private static final byte STALLS_END = 1;
    private static final int FLOW_BYTES = Integer.BYTES + Long.BYTES;

    private LinkMessages() {}

    static int questionBytes(List<Flow> flows, int leastBytes) {
        return Math.max(leastBytes, flows.isEmpty() ? 0 : flows.size() * FLOW_BYTES + 1);
    }

    static ByteBuf question(List<Flow> flows, int bytes) {
        ByteBuf message = Unpooled.buffer().writeInt(bytes);
        flows.forEach(flow -> message.writeInt(flow.number).writeLong(flow.passedBytes()));
        return message.writeZero(bytes - flows.size() * FLOW_BYTES);
    }

    /** No connection has the number 0, so the list ends where the padding begins. */
    static ByteBuf fillIn(ByteBuf question, IntToLongFunction readBytes) {
        ByteBuf echo = question.copy();
        for (int at = 0; at + FLOW_BYTES < echo.writerIndex() && echo.getInt(at) != 0; at += FLOW_BYTES) {
            echo.setLong(at + Integer.BYTES, readBytes.applyAsLong(echo.getInt(at)));
        }
        return echo;
    }

    static void readEcho(ByteBuf echo, List<Flow> asked) {
        asked.forEach(flow -> flow.onRead(echo.skipBytes(Integer.BYTES).readLong()));
    }

    /** Grants end in a word, and padding in a zero. */
    static boolean isQuestion(ByteBuf message) {
        return !message.isReadable() || message.getByte(message.writerIndex() - 1) == 0;
    }

    static ByteBuf stalls(List<Integer> numbers) {
        ByteBuf message = Unpooled.buffer().writeInt(numbers.size() * Integer.BYTES + 1);
        numbers.forEach(message::writeInt);
        return message.writeByte(STALLS_END);
    }

    static boolean isStalls(ByteBuf message) {
        return message.isReadable() && message.getByte(message.writerIndex() - 1) == STALLS_END;
    }

    static Stream<Integer> readStalls(ByteBuf message) {
        return Stream.generate(message::readInt).limit(message.readableBytes() / Integer.BYTES);
    }

    static ByteBuf grants(long id, Grants grants) {
        Map<String, Caller> roles = grants.roles();
        var text = new StringBuilder(String.join(" ", grants.origins())).append('\n');
        if (roles == null) {
            text.append(OPEN);
        } else {
            text.append("tokens ").append(grants.connections());
            roles.forEach((digest, held) -> {
                text.append('\n').append(digest).append(" =").append(held.space());
                held.roles().forEach(role -> text.append(' ').append(role.name()));
            });
        }
        byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
        return Unpooled.buffer()
                .writeInt(Long.BYTES + bytes.length)
                .writeLong(id)
                .writeBytes(bytes);
    }

    static Grants readGrants(ByteBuf text) {
        List<List<String>> lines = Splitter.on('\n')
                .splitToStream(text.toString(StandardCharsets.UTF_8))
                .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
                .toList();
        Map<String, Caller> roles = new HashMap<>();
        for (List<String> words : lines.subList(2, lines.size())) {
            roles.put(
                    words.get(0),
                    new Caller(
                            words.stream().skip(2).map(Role::valueOf).collect(Collectors.toSet()),
                            words.get(1).substring(1)));
        }
        Set<String> origins = Set.copyOf(lines.get(0));
        return lines.get(1).contains(OPEN)
                ? new Grants(null, origins)
                : new Grants(roles, origins, Integer.parseInt(lines.get(1).get(1)));
    }
}
