# A scout for all tags

## The problem

[431](431-scouts-and-sleepers.md) left queries that each want another tag, such as a number plate or a small fleet, with a part in every box. `mixed` 8106 at a fifth of the load had 523,000 parts for 60,000 queries on 17 boxes.
On 800 boxes that would be 120 million at the full load. Their answers have a member or two.

| Option | Verdict |
|---|---|
| The gateway tells every host the hashes of the tags that it wants | Not built. It is far cheaper than a part, but each query would still cost by the number of hosts, and wait a round for their answers. |
| The ledger follows a tag as it follows an id | Not built. Every copy would need an index of tags, whether or not anybody asks. |
| Regions report their tags as the members of a result, which enter and leave | Not built. A member takes 20 bytes, and four million would be 80 MB for each gateway. |
| **Regions report only the tags that come, and now and then all anew** | Built. |

A tag travels as its hash, in the form of a key that has left. Such changes fold into their union, so late sessions merge them with no new code. The gateway keeps a Bloom filter for each box, at 3 bytes a tag.
A tag that has gone, or a false hit, costs only an empty part. So the gateway takes each report in at once, and only what it forgets needs care for snapshots.
The rest is the scout of 431, which now has two kinds. The one for a filter stays, since it also serves common tags that no object has together.

## Results

| 8106 at 0.2, two nodes that were short of CPU, one run each | Parts | Cores for plans | Collector |
|---|---|---|---|
| Before | 523,000 | 0.35 | 0.58 |
| After | 117,000 | 0.26 | 0.34 |

Other changes lay between the two builds. No answer was wrong, and `ScoutsTest` passed with 80 more seeds. It was not run on a large map.

## Costs

- A ward waits for all hosts. A query now becomes one from 17 boxes on, and not only from half of the map.
- Placing it still reads one word for each box.
- A region with over a million tags says only that it may have any.
- Nothing is sent or kept until 16 different filters have spread. If the tags were many, it takes more to open the scout again.
