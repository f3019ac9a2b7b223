package io.starling.cli.backup;

import com.google.common.collect.Maps;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.StoredObject;
import io.starling.client.StarlingClient;
import io.starling.model.Restores;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds the visits that a space has and a backup lacks. At a fence with a wait they would outlast the backup's report, and a table
 * cannot see whether the backup knew that fence.
 */
final class EndedVisits {
    /** The backup's fences that have a wait. */
    private final Map<String, Fence> patient;

    /** Those of them that the space has alike. */
    private final Set<String> shared = new HashSet<>();

    /** It may have millions of ids, so the lists are small, and share their names. */
    private final Map<String, List<String>> visitedById = new HashMap<>();

    /** Comes after the backup's fences have been put. */
    EndedVisits(StarlingClient client, SavedSpace saved, Consumer<String> progress) throws IOException {
        patient = Map.copyOf(Maps.filterValues(saved.puts, fence -> fence.getLeaveAfterSeconds() > 0));
        if (!patient.isEmpty()) {
            Backups.scan(client::export, this::add, progress);
        }
    }

    private void add(ExportPart part) throws IOException {
        for (StoredObject object : part.getObjectsList()) {
            List<String> visited = object.getVisitsList().stream()
                    .map(visit -> patient.get(visit.getFence()))
                    .filter(Objects::nonNull)
                    .map(Fence::getName)
                    .toList();
            if (!visited.isEmpty()) {
                visitedById.put(object.getId(), List.copyOf(visited));
            }
        }
        BackupFile.puts(part).forEach((name, live) -> {
            Fence saved = patient.get(name);
            if (saved != null
                    && live.toBuilder().setVersion(saved.getVersion()).build().equals(saved)) {
                shared.add(name);
            }
        });
    }

    StoredObject addTo(StoredObject saved) {
        return Restores.withEndedVisits(
                saved,
                visitedById.getOrDefault(saved.getId(), List.of()).stream()
                        .filter(shared::contains)
                        .toList());
    }
}
