# An upload counted as stored on too little evidence

**Found** at e50b777 by a tester (a model) of the store: `upload-answered-by-a-gateway` and `upload-damaged-behind-tls`.

**How it showed.** A gateway answered a PUT itself, with 200 and a web page. Or a bit flipped behind the gateway that ends TLS. Either way a write got 204, or a merge landed and its inputs went, and the points were gone.

**Cause.** Any 200 would do. And with a custom endpoint the SDK's checksum is off, while over HTTPS it does not sign the body either.

**Fix.** A PUT or a whole GET with no ETag is an error of unknown outcome, which covers the head, the seals, the claim and the ledger too. A web page is no answer to a delete.
A PUT to a custom endpoint carries `Content-MD5`. Comparing the ETag with the body's MD5 was no option: on an encrypted bucket it is something else.

**Cost.** An MD5 of each upload to such an endpoint, about 2 ms a MiB.

**Tests.** `TestWritesAreSentOnceAndClaimOnlyProvenOutcomes`, `TestAGatewaysPageIsNoObject`, `TestAnUploadCarriesItsChecksum`.
