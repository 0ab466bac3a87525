# Many stalled gateways shut out the other senders

**Open.** A tester (a model) found it beside the fixes for one sender's stalled bodies: `many-stalled-gateways-shut-out-the-others`. The release has it too.

**How it shows.** With 40 tokens that each have one body of 1 MB stalled, an idle writer of 512 MiB refused 13 of 13 writes of another sender.

**Cause.** `makeWay` cuts a sender's only body just if that holds over an eighth of the memory, and never one of the sender that is in need.

**A fix to try.** While over half is held, cut any body that has not advanced for some seconds, the largest first. There was no time for it.

**Test.** `TestManySendersWithOneStalledBodyEachShutNobodyOut` is expected to fail.
