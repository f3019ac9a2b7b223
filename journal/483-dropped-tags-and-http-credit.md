# A node checks dropped tags, and HTTP callers get credit

## Dropped tags

After an overload, results were [stale for 11.5 s](472-histories-under-caps.md#dropped-writes). The Java client had dropped reports with tags, and cannot know that the cluster has those tags already.

| Option | Verdict |
|---|---|
| Remember each object's acknowledged tags | Not built. It costs memory without any overload, and misses other senders. |
| Keep dropped writes whole, and hand all over | Not built. That is about 200 MB for the full fleet. |
| Look the objects up | Not built. A writer's token need not allow it. |
| **Keep only the tags, and hand them over once a later report has applied** | That report gives the id back. The node takes the write as a debt and never applies it. |

The client counts the write as missing until a gateway has taken it, so the promise is as it was. Marks and removals still count until they are sent again.

With `--scale 0.1 --scenario overload --burst 12` on 655600d0, 525,000 reports a second applied, where 200,000 is usual. The waits were met again after 2.5 s, and none of 26,288 answers was wrong. That is one run, with no steal.
The bench's probe for late tags began to retry in the same build, and may have been the cause of the 11.5 s by itself. `FlowControlTest` shows the handover alone.
The client took up to five cores in the burst.

`pulse` at 0.2 on the same ten cores refused nothing and had no wrong answer. But it missed the waits before its backlog too, with a p99 of 186 ms, so it says nothing of the 3 s.

## Python and TypeScript

Replies over HTTP now carry the credit, and requests say how long they were held. Both clients keep a window as the Java client does, which always has room for one full request.
They drop nothing, since their callers await each call. Their held writes count towards staleness only once they are sent. They were tested against mocks, and not in a real overload.
