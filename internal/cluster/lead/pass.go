package lead

import "time"

// Pass is a follower's word that it has rehearsed some maintenance that its leader fails at, and how
// long that took. The zero value is no pass.
type Pass struct {
	Work string
	Took time.Duration
}
