package api

// The media types in which /query streams a table.
const (
	CSV     = "text/csv"
	Parquet = "application/vnd.apache.parquet"
)

// WarningHeader says what an answer of /query leaves out, or gives otherwise than was asked.
const WarningHeader = "Keelson-Warning"

// NearestHeader lets /query widen a step that the remaining rollups cannot answer, and time a min or max by its window. Its value is "true".
const NearestHeader = "Keelson-Nearest"

// EndMarkHeader has a text of up to MostMarkBytes that /query is to send behind a table's last byte. An answer that will have it
// repeats the header. Only such a mark proves the end, since a proxy may close a cut answer as if it were whole.
const (
	EndMarkHeader = "Keelson-End-Mark"
	MostMarkBytes = 64
)

// A table that fails midway ends in BrokenOff and up to MostReasonBytes of the reason, if the node can still send those.
const (
	BrokenOff       = "\nkeelson: the answer broke off: "
	MostReasonBytes = 1000
)
