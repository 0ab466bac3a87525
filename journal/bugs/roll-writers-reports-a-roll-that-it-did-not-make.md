# roll-writers reported a roll that it had not made

**Found** at e50b777 by a tester (a model): `roll-writers-reports-a-roll-that-it-did-not-make`.

**How it showed.** After one failed `kubectl get pods` it exited 0, with four of five writers still old.

**Cause.** `set -e` does not act in a loop's condition, so the failure read as an empty list.

**Fix.** It tries the listing again, fails after 30 tries, and ends by waiting for the updated replicas as well as the ready ones.

**Cost.** None.

**Tests.** `TestARollGoesOnAfterAListingFails`.
