# A burst of connections took every descriptor, and the writer exited

**Found** by a tester (a model). It was what [the bound on clients' connections](clients-use-up-the-open-files.md) had left.

**How it showed.** A writer could open 1,024 files, and 4,000 agents connected at once, again and again. It reached the limit in every run. That lasted a moment each time, and after some 55 bursts it needed a new log segment in one, and exited.

**Cause.** An evicted connection left the count at once, and lost its descriptor only when its goroutine ran. The listener never waited, so it emptied the kernel's backlog faster than that.

**Fix.** Such a connection counts until it is closed. While those keep the clients over their share, the listener waits, and callers stay in the backlog.

**Not done.** The log could retry when it has no descriptor. That would hide a share that is wrong, and a writer whose disk fails for any other reason stops too.

**Cost.** In such a burst a peer or a probe waits in the backlog too, for as long as a close takes.

**Test.** `TestABurstOfConnectionsWaitsForTheEvictedOnesToClose`.
