package model

// Role is what a node is for. It never changes, and only a Writer votes or leads.
type Role string

// The roles.
const (
	Writer    Role = "writer"
	Reader    Role = "reader"
	Compactor Role = "compactor"
)
