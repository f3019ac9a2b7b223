# Damage to files went unnoticed

**Found by** the independent tests of the ledger and of fences, run by models, on real processes.

**How it showed.** One bit of `catalog` flipped on each of three disks, 20 s apart, with a clean `status` between. After the next restart no object could be read.
Likewise, a flipped byte in two nodes' event files, and the loss of the third disk, lost events for good.

**Cause.** A running node never read its files again. A start read neither closed event files, nor anything early enough to matter.

**Fix.** Each owner of a file says how far it must be readable, and how to repair it (`Expected`). One `Rereader` goes over the catalog, the checkpoints and the log, and another over the events, so that a long retention delays nothing else.
They read past the page cache, which would hide damage to the medium until a reboot. A file that is missing or cut short counts as damaged.

| File | Repair |
|---|---|
| The catalog, a checkpoint | Written anew from memory |
| `identity`, which the first version left out, as its independent try showed | Compared every 5 s, and written anew |
| A segment of the log | It is ended, and every copy takes a checkpoint at once. |
| Events | Cut at the damage. The rest is fetched like any other gap, and `status` shows it meanwhile. |

The voters' log was left out, [wrongly](bug-loss-22-voters-log-never-reread.md).

**Cost.** Each ledger node reads up to 5 MB a second, also when idle. A read error now stops a node, as any error of its disk does, where it used to wait for the next start.

**What is left.** Damage hides for up to one pass: 5 s for a small cluster, and about 7 minutes for each GB of events on a node. `ledger_reread_age_seconds` shows that time. No rule can find damage without reading.

**Tests.** `DamagedFilesTest` damages each kind of file on one node after another, and then cuts the power of all. `RereadTest` covers real files.
