# Fewer threads, on five machines

## The question

[Two changes](1180-four-changes-for-a-shortage.md) take threads away from a node, and help five nodes that share a machine. That machine is full in a shortage, so the gain may be only that the nodes leave each other room.
What do they do to a node with eight cores of its own: in a shortage, and at its peak? One machine cannot tell, so five servers run `shortage` at the full load, and `rush` at twice that.
