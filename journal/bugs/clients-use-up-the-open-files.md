# Idle clients used up a writer's open files, and it exited

**Found** by a tester (a model): `idle-clients-use-up-a-writers-open-files`. e50b777 has it.

**How it showed.** Under a limit of 1,024 files, about 1,000 clients each made one read and kept their connection. The writer then accepted nobody, could not dial the bucket, and exited at its next snapshot.

**Cause.** [The lobby](connections-that-wait.md) weighed only strangers against that limit. Idle clients, and those with a watch, shared the descriptors with the disk.

**Fix.** All clients together get three quarters, and the idlest are closed to keep it so. Requests are refused once half are busy, so there is always an idle one to close.

**Cost.** Under the systemd unit's 65,536, a node serves 28,672 watches that each have a connection of their own. The links of peers are not counted, and come out of the last quarter.

**Tests.** `TestIdleClientsLeaveAQuarterOfTheOpenFiles`, `TestBusyConnectionsHaveHalfOfTheOpenFilesAndLeaveSomeForChanges`.
