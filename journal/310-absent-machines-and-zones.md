# Repair waits for absent machines and zones

## The problem

Each letter below is a node's machine. In `aaabc`, stopping b for 20 s moved the votes from `abc` to `aac`. Losing a then left no majority, although b and c had their disks. With c stopped as well, writes were acknowledged on a alone, and were lost with it. Both showed on real processes of 0.5.0.

The rules for votes and commits counted the present members, and a silent node is removed after 8 s. Zones had the flaw in a further form. With one of three away, the third copy was made beside another, and those two could commit in one zone.

## The decision

- The replicated state lists absent nodes. Their machine or zone is awaited while the members are in fewer places than the cluster has known at once, counted up to three.
- An awaited place keeps a vote if the members cannot spread the votes without it.
- Raft asks the state before each step of a change of voters, and takes none that gives one of three places a majority.
- Each shard records that it has had two machines, or three zones. Its commits then take two.
- `drain` retires what is absent.

## Options

Only the chosen design was built. The others were dropped by argument.

| Option | Why not |
|---|---|
| Remember every machine until it is drained | Pods and virtual machines return under new names. The list would grow, and two machines and a replacement would pass for three. |
| Use the losses of the last ten minutes | The same fault, ten minutes later. They do seed the list when a folder of 0.5.0 is opened. |
| Remember nothing, and never make the voters less spread than they are | A wiped voter's seat is removed before it gets a new one. If it dies in between, nothing tells of its machine. |
| Let the manager ask for one seat at a time | Its list of voters is up to 100 ms old, so two safe requests could add up to an unsafe roster. |
| Demand two machines whenever two are known | A first machine would stop committing when a second joins, and for good if that has no room for copies. |
| Stop keeping steps for a copy that waits for its image, as 0.5.0 did | Writes then go on for any length of time while only one machine could reproduce them. |

## Wrong guesses

A property test found two faults in the first version, which had passed 20 scripted cases. When one of two absent machines returned, the other was forgotten. And a node that was awaited for its machine made its zone count too, so two zones became three. Machines and zones now have a flag each.

## What each part gains

| Left out | Result in the simulation |
|---|---|
| Awaiting places | 20 of 60 seeds with shared machines or zones give one most votes |
| The order of steps | Draining c and d of `aabcd`, while e is slow to join, rests at `aab` |
| Nothing | 0 of 200 such seeds fail, and 0 of 120 ordinary ones |

On real processes, `aaabc` and `aabbcc` now keep all 20,003 objects when a is lost while b is away. After a reboot of 20 s, no shard has two copies on a once `/settledz` passes. Before, up to 64 had.

## What it costs

- With one machine left, writes wait for another or for the operator. So they do while the second machine's only node keeps restarting. The 200 lines that removed such a node are gone. One rule is left of them: a node that has stored nothing for 8 s may be replaced by small nodes.
- On two machines, images that take longer than 3,000 steps hold up the cuts until they arrive.
- `aaabc` now stops when b and c are both away, as `abc` does. If both are gone for good, it is too late to retire either.
- While a zone is away, each commit needs both of the others.

## What is left

Raft changes one seat at a time, so going from `abc` to five voters passes through `aabc`. Losing a at that moment leaves two votes of four. Joint consensus would close that gap.
