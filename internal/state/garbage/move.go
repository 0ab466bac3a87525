package garbage

import (
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
	"github.com/tidewell-grid/keelson/model"
)

// What was learned of one bucket says nothing of another. A state that goes on in a standby or a copy has forgotten the keys
// that it had collected in the old bucket, whose objects the new one may still have. And an original that is absent from the new
// one has not been deleted by its owner.

// ForgetPasses is for a state that goes on in another bucket, in which none of them has looked.
func (s *State) ForgetPasses() {
	s.sweep = proto.CloneOf(s.sweep)
	s.sweep.Passes = nil
}

// NoteMove records that the state goes on in another bucket. That may keep old versions of what the last one did not.
func (s *State) NoteMove(move *logpb.Move) {
	s.move = move
	s.amendErased(func(e *logpb.Erasure) bool { return e.Settled }, func(e *logpb.Erasure) { e.Settled, e.VersionsUntil = false, 0 })
}

// Move returns the last one, or nil. The caller must not change it.
func (v *Bin) Move() *logpb.Move { return v.move }

// AwaitsFirstPass reports whether no pass of the sweep has yet been through all that came with a move.
func (v *Bin) AwaitsFirstPass() bool {
	return v.move != nil && v.SweptBefore(v.tombstones.End()) < v.move.At
}

// CameWithMove reports whether a key may be that of an object which a mirror has put into this bucket.
func (v *Bin) CameWithMove(key string) bool {
	named := v.NamedBy(key)
	id, err := model.KeyID(named)
	return v.move != nil && err == nil && (named != key || id.Timestamp().Before(time.Unix(0, v.move.MirroredUntil)))
}

// NamedBy returns the part of an object's key that has the id of its file. That is all of it, unless a move has carried it.
func (v *Bin) NamedBy(key string) string {
	if v.move == nil {
		return key
	}
	return strings.TrimPrefix(key, model.CarriedPrefix)
}

// wasLeftBehind reports whether an original was adopted in an earlier bucket.
func (v *Bin) wasLeftBehind(alias model.Alias) bool { return alias.Rank < v.move.GetIndex() }
