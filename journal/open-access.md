# What a credential can still do

A reviewer, who was a model, listed nine weaknesses of access. The evaluator's is [closed](influxql-levels.md), and so is [the revocation that missed a node](bugs/revocation-misses-a-node.md). For the others nothing new was built, and this says why. Only the first two arguments are proofs, and [a second reading](no-fix.md#a-token-that-a-reader-was-shown) has narrowed both.

| Weakness | Why it stays |
|---|---|
| A reader can use a token that it was shown. | InfluxDB's clients send a constant header and sign nothing. A reader that repeats it sends the same bytes as the client would, so no writer can tell the two apart. Refusing tokens on a reader's own connections would not help, since a thief shows no certificate. A client certificate has no such weakness. |
| A reader's key can invent 2,000 readers behind one proxy. | Readers share one key and choose their names, so an invented one and a true one from the same address look alike. Any bound keeps some out, and evicting the oldest would throw out true readers that had joined. Those that are kept out still serve. |
| The `ingest` right can take a table's name first, or use up the room for tables or schemas. | Rights hold for all tables, so nothing says whose table it is. That needs rights by table, which is a feature. Checking the schemas of foreign files would gain nothing, since line protocol can fill the same room. A table that gets no room is undescribed, and its names are read from its files. |
| An admitted caller's flood can cost a small leader its term. | [Two attempts](budget.md#a-flood-from-an-admitted-caller) gained nothing. What is left is to poll the sockets outside of Go's scheduler. A cap on one credential's connections was not built, since thousands of gateways may share a token. |
| A stranger's flood of HTTP/2 streams cuts off probes over HTTP/2. | That is [fixed](bugs/flood-cuts-off-probes.md), unless the probe shares a connection with the flood. New connections [no longer wait](bugs/new-connection-waits-behind-a-flood.md) behind the flood's old ones. |
| Level 4 trusts compactors and the `ingest` right further. | Those rules are in the log, which an earlier build must apply alike. Finishing the upgrade ends it. |
| Without credentials, every local program has every right. | That is what the mode is for, and it listens only on loopback. |
