# `safe-to-stop` said yes while a doubt of the epoch refused every change

**Found** by a tester (a model): `safe-to-stop-says-yes-while-the-epoch-is-in-doubt`.

**How it showed.** The bucket was down, and four of five writers restarted. Every change was refused, yet each writer was safe to stop, and `status` said that one more could fail. No problem said that changes were refused.

**Cause.** [The doubt](hung-writer-vouches.md) was in the writers' pulses, and not in their reports.

**Fix.** It is in the reports. Writers count as able to save only if their leader and a majority have no doubt. Without such a majority `status` says `no_ledger`, for which the alert rules already page.

**Left as it is.** The writers of a halted cluster are still safe to stop. `status` says `halted`, and the cure begins with stopping them.

**Cost.** A restarted writer counts toward `safe-to-stop` a moment later.

**Test.** `TestStatusVouchesOnlyForWritersThatWouldGoOnSaving`.
