# What 100,000 seeds found that 9,500 did not

## The problem

After 9,500 clean seeds, a sweep of 100,100 had nine failures. Seeds drift with every change, so each cause was traced on
the build that failed, and got a directed test that fails without its fix.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Two racing claims both lost | The founder died before its first cut. Its successor had heard from it, took the cluster for running, and counted snapshot time from zero. The next restart jumped 57 years, and the claims' keys expired. | Time goes on only from a cut that the node saw being made |
| 2 | A node stopped: more applied than committed | A backup with a late view took an image from a later epoch. Nothing was lost, but its check could not tell. | An image is not served to an earlier epoch |
| 4 | A node never rejoined | A sole seed that had lost its seat had nobody to ask for the leader | The leader announces itself to the seeds |
| 1 | No leader, for good | Two voters were left while the other nodes rested or had just joined. `status` showed no problem, so a second disk was wiped. | A resting node takes an empty seat, and `status` shows one at once |
| 1 | A second cluster | A wiped sole seed heard from nobody for 450 ms | It founds only with `--found` |

Then the simulation got overtaken reports, shared machines, overload, and a bound on staleness after one loss. That and
a second large sweep found three more.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 3 of 400 | Stale for over 1 s after one loss | A restarted leader bore with any silence for 3 s, even of a node that had been back | That ends when all members are back |
| 1 of 4,000 | A committed cut was replaced | A founder's log was corrupt right after its first record. An empty log tied with no log, whose roster is empty, so the voter compared logs with nobody and elected one that lagged. | The roster of an empty log counts |
| 1 of 100,100 | Three of seven nodes served after a partition | A heartbeat from before the cut came over 200 ms after it and counted as contact. The leader removed two silent nodes, and three of five are a majority. | Heartbeats echo the leader's clock, and a long round trip is taken off the contact |

The replaced cut could have lost acknowledged writes, and neither sweep of 100,100 met it. It needs one bad disk just when
only that voter and one other hold an entry. A test that sets up exactly this, with a disk from any moment of the voter's
life, fails in 51 of 200 seeds without the fix and in none of 4,000 with it.

## What stays an assumption

A node that is rolled back to when it was the whole cluster, and has no other seeds, has the disk and flags of a cluster of one.
If it waited for others, no cluster of one could restart. So it waits only for its seeds, the manual says to give it
some, and the simulation does so for that one kind of rollback. [The next entry](08-voter-changes.md) limits the damage.

## Wrong guesses

- "More applied than committed" looked like a lost write, and twice it was a false alarm. The third time it was real.
- The least delay seen from a node would also reveal a late heartbeat, with no new field. It was not built: a virtual machine
  whose monotonic clock stops while it is suspended would look late for ever.

## The last sweep

100,144 seeds from 4,000,000, at `ecaa409`, had seven failures. A part of a sweep just before it had four.

| Seeds | Symptom | Cause | State |
|---|---|---|---|
| 4067321 | A claim's retry got another outcome | The cluster was founded on two clocks, and took the one that was hours behind. The next restart jumped ahead and ended the key. | Fixed: two clocks that disagree wait for a third |
| 3028482 | No progress in a cluster of two | A restarted sole seed had nobody to ask, and the leader took it for known | Fixed: the leader announces itself to silent members |
| 3029627 | No leader | A voter was wiped while the removal of a lost one was being committed, which left one of two | [Fixed later](08-voter-changes.md) |
| 4061771 | No leader | The same | Fixed with it |
| Seven | Two copies or votes on one machine | Five were in the last sweep. Those traced elsewhere followed drains that left two machines. | [Fixed later](08-voter-changes.md#one-rule-for-placement) |

The last three rows gave no wrong answer and lost no write. Since then two copies on one machine count as one towards a commit,
so a poor placement can no longer put an acknowledged write on a single machine while another of its copies is a member.
Before that change, 20,000 more seeds had two failures, both of placement.

## Ten seeds that were the test's fault

At `e76eb3f`, ten of the 100,000 seeds from 8,000,000 waited for ever on one gateway of a 12-node cluster. The test had taken its
list of gateways from a status that was older than the cluster's knowledge of a restart. The node then came back on standby, and
rightly refused and named the others.

Asking for the status again before each check (`757b496`) passed, but also excused gateways that had only been unlisted meanwhile.
Now a large cluster's status is taken 600 ms after the mending, within the old deadline, and must list at least three gateways.
What it no longer tries in those clusters is a new fault within those 600 ms.

## After the newcomers' turns

Seed 73100053 waited for ever on a node that had restarted. The status that called the cluster whole still showed the old process,
and the new one rightly stood by. The test now waits for a whole cluster once more before it loses a node (`8f1fb26`). Its limits are the same.

Three of 49,800 seeds were then stale for over a second after a loss. That was the system's fault: a host [lost track of its backup](58-losses-in-a-large-cluster.md).

Seed 9994372 looked hung. It has a crowd of 400 queries for 27 simulated seconds, and needs 44 s and 3 GB to judge its 595,000 answers.

100,200 seeds from 11,000,000, at `e282086`, had four failures. None gave a wrong answer.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Three nodes of seven went on serving after a partition | Two others had just restarted. A new process has not yet heard the leader, which counted as over a second of silence, so both members were removed at once. Three were a majority of the other five. | `ffcd53d`: a successor is no more silent than its predecessor |
| 3 | Two copies were still on one machine after 20 s | Their moves waited for the newcomers' turns | `8221e2f`: such moves do not wait |
