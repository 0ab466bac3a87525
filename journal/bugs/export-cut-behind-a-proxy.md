# An export that was cut behind nginx was called whole

**Found** by a tester (a model): `keelson query --out` and `curl --remove-on-error` ended with 0 and a tenth of the rows or fewer, when the node died.

**Cause.** nginx speaks HTTP/1.0 to a node by default. Such an answer ends with its connection, so nginx closed its own properly. The client took a clean end for proof.

**Fix.** The client sends a random mark, the node puts it behind the last byte, and only that ends an export. For any other caller over HTTP/1.0 the node tells the length first: it computes a long table twice on one snapshot, and holds back the last bytes until the second agrees.

**Cost.** Such a table takes twice the work, begins late and is not compressed. This client refuses to export from a node of an earlier release.

**Not chosen.** To refuse HTTP/1.0 would end exports behind every default nginx. A spool needs a disk of any size on each reader. A trailer is dropped by most proxies.

**Test.** `TestAnExportThatAProxyCutsAndEndsProperlyFails` and `TestATableOverHTTP10TellsItsLengthFirst`.
