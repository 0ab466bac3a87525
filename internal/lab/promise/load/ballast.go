package load

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"sync"
)

// Only a window of a MiB or more is summed as it fills, has late points added to it, or is made ahead of the one below. A few
// series with long random names make every tier that large, and cost little to sum. No query asks for their field.
const ballastSeries, ballastNameBytes = 800, 1500

var ballastNames = sync.OnceValue(func() (names []string) {
	for range ballastSeries {
		name := make([]byte, ballastNameBytes)
		rand.Read(name)
		names = append(names, base64.RawURLEncoding.EncodeToString(name))
	}
	return names
})

// writeBallast records nothing, since no check asks for these points.
func (l *Load) writeBallast(context.Context) {
	var lines []byte
	now := l.wall(l.Record.Now()).UnixNano()
	for _, name := range ballastNames() {
		lines = fmt.Appendf(lines, "%s,series=%s ballast=1i %d\n", l.Record.Lasting, name, now)
	}
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	_ = l.Client.Write(ctx, l.anyWriter(), lines)
}
