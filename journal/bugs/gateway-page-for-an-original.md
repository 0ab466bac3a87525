# A gateway's page passed for a changed original

**Found** at 13e2537 by a tester (a model): `gateway-page-passes-for-a-deleted-original`, `gateway-page-lets-drop-file-destroy-an-original`.

**How it showed.** A delete became `erased` beside its intact original, and `drop-file` deleted a sound one.

**Cause.** Any reply with another ETag meant changed content, and any empty reply or 416 meant a short object.

**Fix.** The bucket's client gives either outcome only if a listing says the same. To check `Content-Range` first, as the tester proposed, would not do: a static server honours ranges.

**Cost.** One listing for each such failure.

**Test.** `TestAGatewaysPageIsNoChangedOrShortenedOriginal`.
