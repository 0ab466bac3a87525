# Resuming a retention destroyed data unasked

**Found** at e50b777 by a tester (a model), as a lead.

**How it showed.** All that had expired during a pause went at once, with no question and no dry run.

**Cause.** Only setting a retention was rehearsed, and that took a paused one for being in force.

**Fix.** `policy resume retention` is rehearsed like setting it, and takes `--dry-run` and `--yes`.

**Cost.** A script that resumes a retention over much expired data needs `--yes`.

**Tests.** `TestResumingARetentionAsksBeforeMuchExpires`.
