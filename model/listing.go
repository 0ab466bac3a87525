package model

// Listing is the live files of a selection, all as of the state that Read names.
type Listing struct {
	Files []File
	Read  Read
}

// Event is what one log entry did to one table.
type Event struct {
	Index       uint64
	Add, Remove []File
}
