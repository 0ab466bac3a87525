# A parameter that was named many times killed a node

**Found** by a tester (a model): in `bound-parameter-named-many-times-kills-a-node`, a request of 640 kB was spelled out to 2.4 GB. With a short value it took 26 s.

**Cause.** A request was charged by its own length. And the parser leaves a run of `OR`s as deep as it is long, on which the library's work is quadratic.

**Fix.** Each use of a parameter is counted and charged before the parse, up to 1 MiB. Runs of `AND` and `OR` are balanced, and a comparison has at most 500 terms. The 4,000 short terms now take 0.1 s.

**Cost.** Those limits are new.

**Tests.** `TestACostlyStatementIsAnsweredOrRefusedWithinTheNodesMemory`.
