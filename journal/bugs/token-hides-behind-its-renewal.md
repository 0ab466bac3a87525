# A token that was about to end hid behind its renewal

Found by a tester (a model) of the operator's tools: `expiring-token-hides-behind-its-renewal`.

**How it showed.** Two gateways shared a name, and one missed the renewal. Status was green until that one got 401.

**Cause.** So that a renewal would end the warning at once, only the token of a name that was shown last counted.

**Fix.** A token is hidden only if it has not been shown since another of its name first was. Once the missed gateway has written again, the warning stands.

**What failed.** Letting each token count for 15 minutes after its last use is simpler. But a released test holds that a renewal ends the warning, and a script may wait for that.
So status is green once, from the renewal's first use to the old token's next: in the tester's case, at 1 look of 30, where it was 30.

**Cost.** After a gradual renewal the warning lasts 15 minutes past the old token's last use.

**Test.** `TestARenewalHidesAnEndingTokenOnlyUntilItIsShownAgain`.
