// Package archiving decides when a writer extends the archive, and which answers must still wait for it. It does no
// I/O and reads no clock. Package archive has the chain itself.
//
// Any writer may add the next segment, so nothing here bears on what the chain holds. The schedule only keeps the
// writers from racing for each key: the leader goes first, and a follower steps in when the chain has not grown in time.
package archiving
