package sim

import (
	"math"
	"time"

	"github.com/oklog/ulid/v2"

	"github.com/tidewell-grid/keelson/model"
)

func (c *Cluster) chance(p float64) bool { return p > 0 && c.dice.Float64() < p }

// around returns between half and one and a half times d.
func (c *Cluster) around(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.dice.Int64N(int64(d)+1))
}

// between makes each order of magnitude equally likely, since the timeouts are spread that way too.
func (c *Cluster) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), c.dice.Float64()))
}

func pick[T any](c *Cluster, from ...T) T { return from[c.dice.IntN(len(from))] }

// Read yields the seed's random bytes.
func (c *Cluster) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = byte(c.dice.Uint32())
	}
	return len(p), nil
}

func (c *Cluster) newID() model.ID { return ulid.MustNew(ulid.Timestamp(c.trueTime()), c) }
