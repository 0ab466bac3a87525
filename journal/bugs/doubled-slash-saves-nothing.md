# A write to a path with a doubled slash saved nothing

**Found** by a tester (a model), as a lead.

**How it showed.** With a base URL that ends in a slash, `POST //write` got 307. `curl --fail-with-body` follows no redirect, and exits with 0.

**Cause.** Go's `ServeMux` redirects a path that is not clean.

**Fix.** The node cleans each path before it checks access, and serves that. A refusal would have broken the clients that follow the redirect.

**Cost.** One copy of the URL for each request.

**Tests.** `TestAPathWithADoubledSlashIsServedAndNotRedirected`.
