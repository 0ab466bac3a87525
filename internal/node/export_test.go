package node

// NoteObjectsLost has the writer take its bucket for an older copy.
func (n *Node) NoteObjectsLost() error { return n.noteObjectsLost() }
