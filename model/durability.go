package model

// Durability says what must have a change before it is confirmed.
type Durability uint32

const (
	// DefaultDurability is Archived for a change that has an AsOf, or adds or removes a file that the executor owns.
	// For any other it is Replicated.
	DefaultDurability Durability = iota
	// Replicated waits for the writers' disks. If all that hold it are lost, so are such changes of the last 0.4 s, or of
	// a whole outage of the bucket. A cluster that is set to archive all commits waits for the archive all the same.
	// So does a change that adds a file of the executor to a table with rollups, unless its key is marked as Unsynced.
	Replicated
	// Archived also waits for the copy of the log in the bucket, so the change survives the loss of every disk. It
	// costs one or two writes to the bucket.
	Archived
)
