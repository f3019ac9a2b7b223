package io.starling.cli.trace;

import io.starling.api.v1.WatchOp;
import io.starling.model.BadInput;
import io.starling.model.QueryRules;
import io.starling.model.WriteRules;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.Lines;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Reads and checks a whole trace, of either kind. */
public final class Traces {
    private Traces() {}

    /**
     * Returns the steps in order of time, and else in that of the file.
     *
     * @param live whether its writes will be sent as live ones
     * @param notes hears how the file was understood, and which lines were skipped
     */
    public static List<Step> read(Path path, CsvOptions csv, boolean skipBadLines, boolean live, Consumer<String> notes)
            throws IOException {
        return read(path, csv, skipBadLines, live, new Room(Runtime.getRuntime().maxMemory()), notes);
    }

    static List<Step> read(
            Path path, CsvOptions csv, boolean skipBadLines, boolean live, Room room, Consumer<String> notes)
            throws IOException {
        InputFile file = InputFile.read(path, room);
        var badLines = new BadLines(skipBadLines, notes);
        boolean json = isJson(file);
        if (json && !csv.given.isEmpty()) {
            throw BadInput.of(
                    "%s is JSON Lines, whose lines take nothing from %s. That is for CSV files",
                    path, String.join(" or ", csv.given));
        }
        List<Step> steps =
                json ? jsonLines(file, live, badLines, room) : new CsvTrace(csv, badLines, room, notes).read(file);
        badLines.summarize();
        if (steps.isEmpty()) {
            throw BadInput.of("%s holds nothing to play", path);
        }
        return steps;
    }

    private static boolean isJson(InputFile file) throws IOException {
        try (Reader text = file.text(StandardCharsets.UTF_8)) {
            int first = text.read();
            while (Character.isWhitespace(first)) {
                first = text.read();
            }
            return first == '{' || first < 0;
        }
    }

    private static List<Step> jsonLines(InputFile file, boolean live, BadLines badLines, Room room) {
        room.take(file.conversionBytes());
        room.check();
        byte[] content = file.content();
        List<Step> steps = new ArrayList<>();
        long line = 1;
        for (int start = 0, end = 0; start < content.length; start = ++end, line++) {
            while (end < content.length && content[end] != '\n') {
                end++;
            }
            try {
                if (!Lines.isBlank(content, start, end - start)) {
                    double atMs = checkedTime(Lines.parse(content, start, end - start), live);
                    room.take(Room.STEP_BYTES);
                    steps.add(new Step.JsonLine(atMs, line, content, start, end - start));
                }
            } catch (BadInput bad) {
                badLines.found(line, bad);
            }
            room.check();
        }
        steps.sort(Comparator.comparingDouble(Step::atMs));
        Ties.order(steps);
        return steps;
    }

    private static double checkedTime(Line line, boolean live) {
        double atMs;
        if (line instanceof Line.Writing writing) {
            WriteRules.check(writing.write());
            if (writing.write().hasFixTime()) {
                WriteRules.checkFixTime(writing.write().getFixTime(), live, System.currentTimeMillis());
            }
            atMs = writing.atMs();
        } else if (line instanceof Line.Watching watching) {
            WatchOp op = watching.op();
            if (op.hasWatch()) {
                QueryRules.checkName(op.getWatch().getName());
                QueryRules.check(op.getWatch().getQuery());
            }
            atMs = watching.atMs();
        } else {
            throw new BadInput(((Line.Bad) line).error());
        }
        if (!(atMs >= 0 && Double.isFinite(atMs))) {
            throw new BadInput("at must give the milliseconds from the start, as in \"at\":0");
        }
        return atMs;
    }
}
