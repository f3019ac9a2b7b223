package io.starling.client.internal.writes;

import io.starling.api.rows.FieldSet;
import io.starling.api.rows.Sheet;
import io.starling.client.internal.transport.Inputs;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Puts the fields of one report after another into rows. It encodes and sorts their names only when those change. */
public final class ReportFields {
    private final FieldSet fields = new FieldSet();
    private List<String> names = List.of();

    /** For each name as it was given, its place in the set. */
    private int[] places = {};

    private boolean namesFit = true;

    /** Returns false, and writes nothing, if a row cannot hold them. */
    public boolean write(List<String> givenNames, double[] values, Sheet sheet, int row) {
        if (!names.equals(givenNames)) {
            sort(List.copyOf(givenNames));
        }
        boolean fit = namesFit;
        for (int index = 0; fit && index < values.length; index++) {
            fit = Double.isFinite(values[index]);
            fields.setCell(places[index], FieldSet.cellOf(values[index]));
        }
        if (fit) {
            fields.write(sheet, row);
        }
        return fit;
    }

    private void sort(List<String> givenNames) {
        names = givenNames;
        fields.clear();
        namesFit = Inputs.isText(names) && names.stream().allMatch(name -> fields.put(name, 0));
        places = names.stream()
                .mapToInt(name -> fields.indexOf(name.getBytes(StandardCharsets.UTF_8)))
                .toArray();
    }
}
