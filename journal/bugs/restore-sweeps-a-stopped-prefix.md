# A restore swept again under a prefix that had been stopped

**Found** by a tester (a model), in the code.

**How it showed.** In a test, a backup from before `sweep-prefix --stop` brought the declaration back, unnamed. The runbook's last step would then delete the objects of whatever program had the prefix by then.

**Cause.** A restore carried over the later orders under which a retention keeps more, and not this one, under which the sweep does.

**Fix.** The order leaves a receipt. A restore stops each prefix that the newest state, or a later receipt, has stopped, and names it. The only other order that spares objects is a hold, of the sweep or of a backup, and a restore keeps both.

**Cost.** One request for each such order. `take-back` leaves and names the objects under that prefix until it is declared again.

**Test.** `TestARestoreSweepsUnderNoPrefixThatWasStopped`.
