package model

// Right is what a caller may do.
type Right string

// The rights. AdminRight includes the others, and IngestRight does not include ReadRight.
const (
	ReadRight   Right = "read"   // list, watch, query and see the status
	IngestRight Right = "ingest" // write points and add files
	AdminRight  Right = "admin"  // also remove files, set policies, delete, and change the cluster; only a certificate has it
)

// AnyRight is held by every caller that has a valid credential. It cannot be issued.
const AnyRight Right = "any"
