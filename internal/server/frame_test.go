package server

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/rpc"
)

func TestANodeAsksForFramesThatANarrowLinkSoonCarries(t *testing.T) {
	t.Parallel()
	r := start(t)
	conn, err := net.Dial("tcp", strings.TrimPrefix(r.url, "http://"))
	r.check(err)
	defer conn.Close()
	_, err = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
	r.check(err)
	head := make([]byte, 9) // The first frame holds the settings.
	_, err = io.ReadFull(conn, head)
	r.check(err)
	settings := make([]byte, binary.BigEndian.Uint32(head)>>8)
	_, err = io.ReadFull(conn, settings)
	r.check(err)
	const maxFrameSize = 5
	var size uint32
	for setting := range slices.Chunk(settings, 6) {
		if binary.BigEndian.Uint16(setting) == maxFrameSize {
			size = binary.BigEndian.Uint32(setting[2:])
		}
	}
	if size != rpc.FrameSize {
		t.Errorf("a frame may have %d bytes", size)
	}
}
