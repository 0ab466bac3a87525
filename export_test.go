package keelson

import "time"

// WaitForHints replaces the times of WarmUp, so that a test does not depend on how busy its machine is.
func (n *Node) WaitForHints(answer, warming time.Duration) {
	n.warming.hintsWithin, n.warming.longest = answer, warming
}
