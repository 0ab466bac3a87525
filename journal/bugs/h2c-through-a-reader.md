# No write that offered h2c got through a reader

**Found** at e50b777 by a tester (a model) of the clients: `write-that-offers-h2c-through-a-reader`.

**How it showed.** Without TLS, `curl --http2` and Java's client got 503 from a reader at every attempt.

**Cause.** `ReverseProxy` puts `Upgrade` back on the request that it passes on, and HTTP/2 forbids that header.

**Fix.** The reader drops the offer. **Test:** `TestAnOfferOfAnotherProtocolIsDeclined`.
