# A token that was about to end hid behind its renewal

Found by a tester (a model) of the operator's tools: `expiring-token-hides-behind-its-renewal`.

**How it showed.** Two gateways shared a name, and one missed the renewal. Status was green until that one got 401.

**Cause.** So that a renewal would end the warning at once, only the token of a name that was shown last counted.

**Fix.** That guess is gone: each token counts for 15 minutes after its last use. The first fix hid a token until it was shown again after its renewal, and so was
still green for as long as the missed gateway happened to be silent.

**Cost.** The warning lasts 15 minutes past the old token's last use.

**Test.** `TestARenewalHidesNoTokenThatIsInUse`.
