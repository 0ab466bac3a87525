package admit

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/budget"
	"github.com/tidewell-grid/keelson/internal/rpc"
	"github.com/tidewell-grid/keelson/model"
)

const (
	// A reply of up to smallReplyBytes always has room.
	smallReplyBytes = 4 << 10
	// memoryPerByte is what a reply takes for each byte of its protobuf: as values, as a message and as JSON.
	memoryPerByte = 8

	// A client must take each piece of a reply in time. The time is short while the budget is tight, so
	// that clients which have stalled keep only half of it from the others for long.
	pieceBytes        = 64 << 10
	stallTimeout      = 30 * time.Second
	tightStallTimeout = 2 * time.Second
)

// ErrNoRoomToReply refuses a read whose answer the node cannot hold.
var ErrNoRoomToReply = model.Refuse(model.Overloaded, "this node holds too many replies that their clients have yet to take")

// Reply is the writer of a response. It holds the response's share of the budget, and drops a client that stalls.
type Reply struct {
	http.ResponseWriter
	held    budget.Reservation
	written int
}

type replyKey struct{}

// ReplyTo returns the reply to a request, or nil if no Gate is handling it.
func ReplyTo(ctx context.Context) *Reply {
	r, _ := ctx.Value(replyKey{}).(*Reply)
	return r
}

// BoundReply serves a request with a reply for its writer.
func (g *Gate) BoundReply(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		out := &Reply{ResponseWriter: w, held: budget.Reservation{Part: g.Replies}}
		defer out.held.Release()
		next.ServeHTTP(out, r.WithContext(context.WithValue(r.Context(), replyKey{}, out)))
		out.setDeadline(out.stallDeadline()) // for what net/http has buffered
	})
}

// HasRoom takes the memory for more bytes of protobuf, if the budget allows. A part counts in full, but needs
// no more than half of the budget to be free, or a large one would never be sent.
func (r *Reply) HasRoom(bytes int) bool {
	memory := int64(bytes) * memoryPerByte
	needed := min(memory, r.held.Part.Limit()/2)
	if !r.held.GrowSmall(needed, smallReplyBytes*memoryPerByte) {
		return false
	}
	r.held.Force(memory - needed)
	return true
}

// admit counts a reply that is built, unless its handler has. It refuses one that has no room only if the
// request changed nothing. The status always passes, since it tells why a node is full.
func (r *Reply) admit(procedure string, response connect.AnyResponse) error {
	message, ok := response.Any().(proto.Message)
	if r == nil || !ok || r.held.Bytes() > 0 {
		return nil
	}
	bytes := proto.Size(message)
	switch {
	case r.HasRoom(bytes):
	case rpc.Reads(procedure) && procedure != api.ClusterServiceGetStatusProcedure:
		return ErrNoRoomToReply
	default:
		r.held.Force(int64(bytes) * memoryPerByte)
	}
	return nil
}

// Release returns the memory of what has been sent, for a reply that goes on.
func (r *Reply) Release() { r.held.Release() }

func (r *Reply) Write(p []byte) (n int, err error) {
	r.written += len(p)
	defer r.setDeadline(time.Time{}) // a watch may rightly be quiet for days
	for piece := range slices.Chunk(p, pieceBytes) {
		r.setDeadline(r.stallDeadline())
		sent, err := r.ResponseWriter.Write(piece)
		if n += sent; err != nil {
			return n, err
		}
	}
	return n, nil
}

// Flush implements http.Flusher.
func (r *Reply) Flush() {
	r.setDeadline(r.stallDeadline())
	defer r.setDeadline(time.Time{})
	_ = http.NewResponseController(r.ResponseWriter).Flush() // the next write fails too
}

// Unwrap serves http.ResponseController.
func (r *Reply) Unwrap() http.ResponseWriter { return r.ResponseWriter }

func (r *Reply) stallDeadline() time.Time {
	if held, limit := r.held.Part.Usage(); held > limit/2 {
		return time.Now().Add(tightStallTimeout)
	}
	return time.Now().Add(stallTimeout)
}

// setDeadline spares small replies the cost. They hold next to nothing.
func (r *Reply) setDeadline(deadline time.Time) {
	if r.written > smallReplyBytes {
		_ = http.NewResponseController(r.ResponseWriter).SetWriteDeadline(deadline) // fails only on a closed connection
	}
}
