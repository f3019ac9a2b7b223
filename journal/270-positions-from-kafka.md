# Positions from Kafka

Most fleets' positions already pass through Kafka, and each team wrote its own bridge. The usual one commits on a timer,
and so loses what was in flight when it dies.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Where it runs | A command of its own, on the official client and ours | In the nodes: it would add work and dependencies to the critical path. A Connect sink: it needs a Connect cluster. |
| When to commit | A poll's offsets, once it and all earlier polls have outcomes | An offset for each record: the same promise, with bookkeeping for each record |
| The format | The HTTP interface's JSON, through the same reader | Mappings of other fields, or Avro: a stream processor does that better |
| Marks | Set aside | A key guards a mark for ten minutes, and a record can be read again days later |
| Bad records | A topic, with the cause in a header | A file is lost with its pod |
| The cluster is away | Block, for four minutes at most | Pausing the partitions keeps the membership for longer, but nobody else could write either |

Blocking needs a limit. The client gives a write up after five minutes at most. A later report of that object could then
apply, and the earlier one, read again, would be superseded and lose its tags. So the command exits first.

A bad record that is too large for the bad topic would stop every later run at the same place. It leaves only its cause
and origin there.

## Measured

`IngestRate`: 12 million updates in 24.7 s and 35.5 s of CPU, with the JVM's start and its compiler. That is 338,000 for
each core, against an aim of 300,000. It is one run, on eight cores that also held the broker and the node, while other
work ran on the machine. Nothing was tuned, so there is no gain to list by itself.

`IngestIT` kills the node and sees that the offsets stand still, kills the command twice, and then counts every object.
