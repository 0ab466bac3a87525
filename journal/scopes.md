# A token's scope

A model that tried Keelson as a buyer could not give a contractor one farm: every token saw everything. A sender could also take another's table first, or use up the room for tables.

## Where the scope is kept

| Option | Why, or why not |
|---|---|
| Join the tags to each statement with `AND` | This was the first sketch, and was not built. Every `SHOW`, subquery and later feature would have to remember it. It hides no name: the columns of `SELECT *` come from the table's schema. |
| Narrow each selector in the planner | Not built. The index of names reads files without one. |
| **Confine the snapshot** | All that a query can reach goes through its state and its access to files. The state lacks the other tables, and the access narrows each read and prefixes each cached result. |

Routes refuse a token with a scope unless they are mounted with `HandleScoped`, so a new RPC is closed from the start. The token has a prefix of its own, which is signed, because the last release passes over a claim that it does not know.

A rollup goes by its raw table. By its own name, `--table wind` would lose its expired points, and `wind*` would show a rollup of `payroll` that someone had named so.

## Names

The replicated schema is of all series, so a scope's names come from its rows, and are cached by scope and file. The search ends once it has all that the schema names.
`BenchmarkScope` has the worst case, in which another farm has a field of its own. It asks about 100 turbines in 60 files, on four cores of a crowded machine, so the times are rough. Each first answer took 60 requests.

| Turbines in the table | Statement | By a condition | By a scope |
|---|---|---|---|
| 200 | A mean by turbine | 2.3 ms | 2.2 ms |
| 14,000 | The same | 2.5 ms | 2.5 ms |
| 200 | `SHOW TAG VALUES` | 0.7 ms | 0.9 ms |
| 14,000 | The same | 7.0 ms | 1.3 ms |

## What the tests found

The model sends one cluster all points and another only a scope's, and compares their answers and messages. It catches five planted bugs.

- No row leaked, but a message did. A refusal for expired points quoted the instants of the table's first and last such point, which may be another farm's. The first guess was that those came from the rollup's files. They come from the raw table's record of what has expired. A scope is now told whole windows.
- The first limit on tables listed the catalog from within the parser. That holds a core, and the listing waits for one, so eight requests at once stopped each other. The door now notes its need, and the text is read again.

A second tester found that a type told a time. A scope's names came from its rows in the files that touch the statement's range, and a file spans every farm's rows.
So `mean(state)` was refused as a string up to another farm's last point in that file, and was empty after it. The model had missed this, since none of its statements had a range with no point of the scope.
To go by the rows in the range would have needed a cache by range, and would still differ from a cluster with one farm, whose types are of all time. Each name in a statement now has its types of all time.

## The limit on tables

The sketch had each table's record keep its creator. That needs a new level and a new field, and a token under a new name would start from zero. Counting the tables that match the token's patterns needs neither.
The price is that writers do not share their count of tables whose first write is still under way, so each may allow what is left.
