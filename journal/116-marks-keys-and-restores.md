# Marks, keys and restores

The log holds writes, so each change here needed a new form of row. A flag that no earlier row has announces it. These choices
were made by reasoning, and only the chosen ways were built, but for the last.

## A key that is used again

A release with its claim's key was answered `applied`, and did nothing. A key now keeps a hash of its operation.

Making the operation part of the key's name would let that release work. But a retry whose time to live was worked out anew
would then run again, lose to its own first attempt, and strand the driver without a word. So another operation is `invalid`.

## Which marks a restore adds

A restore must add a file's marks, except those that the cluster has dropped, even before it had them.

| To know that | Against it |
|---|---|
| A few bits of a Bloom filter in the record | A false hit loses a mark such as `banned`. |
| The newest dropped names | Forgetting one brings a released claim back. |
| Every dropped name | Marks such as `ride:81` would grow each object for ever. |
| Up to 64 names, and then a flag that says "unknown" | Such an object needs the operator's word. |

The last was chosen, since it never guesses. The names lie behind the tags and marks in the shared set, so a fleet whose drivers
have all had `claimed` dropped pays nothing for each.

## The speed class

A region derived it from two places, so it fell to 0 in a new region. Showing only a reported speed's class was the smallest
cure, but many feeds have no speed. The ledger has the old place in the record that it is about to overwrite, so it derives the
speed there, at about 15 ns a report, and stores it in the field that is free then.

## Marks that expire

Regions could expire marks as they do objects, but lookups, conditions and exports need the rule too. So the table does it, and
tells regions as of any change of labels. While copies could miss a cut, each expiry was told with its own time ("Mend claims,
keys and restores, and add marks that expire and fix times"). That went once every copy took every step.
