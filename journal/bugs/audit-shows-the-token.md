# `keelson audit` showed the admin's token to every member

**Found** by a developer (a model), and admitted in the manual. `keelson upgrade` had the same mistake, unlisted: it called each member that reported no build.

**Cause.** Both commands dialled addresses from the roster with the caller's token. Anyone with a reader's credential can enrol an address, and then use the token as the admin.

**Fix.** A command shows a token only to the nodes that its user named, and to those whose certificates are a writer's. Other members are asked through
a named node: with the header `Keelson-Member`, it puts `GetStatus` or `GetStateHash` to that member under its own certificate. A header, unlike a field,
is ignored by an older node, and the name in the answer shows that. A caller with a certificate still calls each member.

**Cost.** With a token, through a node of an older release, readers and compactors are "not compared".

**Left.** A reader that the user names in `--url` sees the token. That is what a bearer token is.

**Test.** `TestAnAdminsTokenIsShownToNoReaderOrCompactor`.
