# Fences in refusals and backups

## Refusals

`refused` must mean that no attempt applies. A node said it of a fence although a proxy might have sent a copy elsewhere, and the Java client never said it at all.
Fences and forwarders now follow the rule for marks, over HTTP and gRPC. The clients say which address they dialed, and the Java client counts its own attempts.

## Backups

A backup listed the fences after its export, so one that changed meanwhile did not match the visits in the file.

| Option | Result |
|---|---|
| List before and after, and start again if they differ | Not built. With fences that keep changing, no backup would end. |
| Hold the catalog's floor, and list by snapshot | Not built. It needs a second hold beside the export's, with its own failures. |
| The export has a third stage. The copy of shard 0 keeps the catalog's list of editions with its image. | Kept. It copies one reference for each edition within a step, and keeps replaced editions alive until the export ends. Neither cost was measured. |

Fences come last, so a program that stops at the first part without objects or keys still gets all of those. The file's format is unchanged.
