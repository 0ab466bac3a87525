# `keelson files` with no table ignored the read options

**Found** at e50b777 by a tester (a model): `tables-ignore-the-read-options`.

**How it showed.** A reader with no writer listed its tables under `--linearizable`, `--max-staleness` and `--min-index`, with exit 0 and no label.

**Cause.** `ListTables` had no read options, and the command dropped them and the answer's label.

**Fix.** The call takes them, and the command prints the label. `--from`, `--to` and `--shard` with no table are a wrong command line.

**Cost.** A node of an earlier release refuses the options.

**Test.** `TestTheListOfTablesHeedsTheReadOptions`.
