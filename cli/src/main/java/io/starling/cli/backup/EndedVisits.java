package io.starling.cli.backup;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.starling.api.v1.ExportPart;
import io.starling.api.v1.Fence;
import io.starling.api.v1.StoredObject;
import io.starling.client.StarlingClient;
import io.starling.model.Restores;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the visits that a space has and a backup lacks. At a fence with a wait they would outlast the backup's report, and a table
 * cannot see whether the backup knew that fence.
 */
final class EndedVisits {
    /** The backup's fences that have a wait. */
    private final Map<String, Fence> patient;

    /** Those of them that the space has alike. */
    private final Set<String> shared = new HashSet<>();

    private final SetMultimap<String, String> visitedById = HashMultimap.create();

    /** Comes after the backup's fences have been put. */
    EndedVisits(StarlingClient client, SavedSpace saved) throws IOException {
        patient = Map.copyOf(Maps.filterValues(saved.puts, fence -> fence.getLeaveAfterSeconds() > 0));
        if (!patient.isEmpty()) {
            Backups.scan(client::export, this::add);
        }
    }

    private void add(ExportPart part) throws IOException {
        for (StoredObject object : part.getObjectsList()) {
            object.getVisitsList().stream()
                    .filter(visit -> patient.containsKey(visit.getFence()))
                    .forEach(visit -> visitedById.put(object.getId(), visit.getFence()));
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
        return Restores.withEndedVisits(saved, Sets.intersection(visitedById.get(saved.getId()), shared));
    }
}
