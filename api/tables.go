package api

// The media types in which /query streams a table.
const (
	CSV     = "text/csv"
	Parquet = "application/vnd.apache.parquet"
)

// WarningHeader says what an answer of /query leaves out, or gives otherwise than was asked.
const WarningHeader = "Keelson-Warning"

// A table that fails midway ends in BrokenOff and up to MostReasonBytes of the reason, if the node can still send those.
const (
	BrokenOff       = "\nkeelson: the answer broke off: "
	MostReasonBytes = 1000
)
