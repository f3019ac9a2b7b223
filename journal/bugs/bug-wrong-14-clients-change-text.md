# wrong-14, the clients and commands: text and numbers change silently

**Found by** the independent test of the clients, run by a model. TypeScript's rounding was a documented limit.

| How it showed | Cause | Fix |
|---|---|---|
| With no UTF-8 locale, `get TÜ-AB-1` said "absent", and `--exclude` left nothing out. | The JVM decodes arguments by the locale, and puts U+FFFD for the rest. | The launcher sets `LC_ALL=C.UTF-8` if the locale is ASCII or missing. An argument that still has U+FFFD is a usage error. |
| In the Java client, two ids that were cut within an emoji became one object, and two names one query. | Protobuf and `getBytes` put `?` for a lone surrogate. | `Inputs` checks the strings. The write is `INVALID`, and a query, lookup or watch fails with the cause. |
| TypeScript rounded a `seq` from 2^53 on. A `ttlSeconds` of NaN went as null. | JavaScript's JSON has only doubles. | Such a counter is a `bigint` both ways, and `invalid` as a number. So is any number that is not finite, but for speed and heading. |

**Cost.** An argument cannot hold a true U+FFFD; a query in JSON can, as an escape. The launcher runs `locale` once. In TypeScript
the type of `seq` and `epoch` is `number | bigint`, so arithmetic on one that was read needs `Number(...)` to compile.

**Tests.** `LocaleIT`, `BadCallerTest`, `failures.test.js` and `cluster.test.js`.
