# A compactor could end another's claims

**Found** by a developer (a model), and admitted in the journal. Two honest compactors that were given one name did it too: each took the other's claims for its own strays, as a tester (a model) showed with `two-compactors-of-one-name-merge-nothing`.

**Cause.** A claim belonged to a name, which is only a node's own word.

**Fix.** From level 4 a claim also has its maker's member id, which a process proves with a secret. Only that process may end it, until it has left the roster. The writer that feeds a compactor checks this, so no rule of the log changed. Below level 4 an honest compactor settles no claim while it has a namesake.

**Cost.** A compactor that has crashed gives up its old claims once the roster has dropped its old self, about 3 s after the crash.

**Tests.** `TestACompactorCannotEndTheClaimOfANamesake`, `TestACompactorLeavesTheClaimOfALiveNamesake`.
