package identity

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/model"
)

// zeros are more than any text has in a row. A power cut can leave them in the place of a file's content.
const zeros = "\x00\x00\x00\x00"

// parseRevoked returns the names, and an error if a line is no name: skipping it unseen would leave someone's access in place.
func parseRevoked(text string) (names map[string]bool, err error) {
	names = map[string]bool{}
	if strings.Contains(text, zeros) {
		err = fmt.Errorf("%s is damaged: it holds zero bytes in the place of text", RevokedFile)
	}
	for _, line := range decodeLines(text) {
		name, _, _ := strings.Cut(line, "#")
		if name = strings.TrimSpace(name); validName.MatchString(name) {
			names[strings.ToLower(name)] = true
		} else if name != "" && err == nil {
			err = fmt.Errorf("%s: %.80q is not a name (write one to a line)", RevokedFile, name)
		}
	}
	return names, err
}

// Revocations holds the names that writers have told a node, so that one which has missed the file refuses them too.
// Each name stays with the writer whose file lists it, or it could never be taken back.
// It is safe for concurrent use.
type Revocations struct {
	mu       sync.Mutex
	byWriter map[string]telling
	// Each is sorted.
	own, heard, all sortedNames
	doubt           atomic.Bool
}

// telling is the last list that a writer gave, and the member's id that it had then.
type telling struct {
	id      uint64
	version int64
	names   []string
}

type sortedNames struct{ atomic.Value }

func (s *sortedNames) get() []string {
	names, _ := s.Load().([]string)
	return names
}

func (s *sortedNames) set(lists ...[]string) { s.Store(union(lists...)) }

func union(lists ...[]string) []string {
	names := slices.Concat(lists...)
	slices.Sort(names)
	return slices.Compact(names)
}

// Own returns the names in the node's own file. The caller must not change them.
func (r *Revocations) Own() []string { return r.own.get() }

// All is Own with the names that the node has heard.
func (r *Revocations) All() []string { return r.all.get() }

// SetDoubt says whether the node has yet to learn what others have revoked. Until it has, it takes no token.
func (r *Revocations) SetDoubt(doubt bool) { r.doubt.Store(doubt) }

// InDoubt returns what SetDoubt has last said.
func (r *Revocations) InDoubt() bool { return r.doubt.Load() }

// ErrInDoubt turns a token away for now.
var ErrInDoubt = errors.New("this node is new, and has not yet learned from the bucket or a writer which tokens are revoked")

// Hear replaces a writer's list with one of a higher version, whoever has passed that on.
func (r *Revocations) Hear(writer string, id uint64, version int64, names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byWriter == nil {
		r.byWriter = map[string]telling{}
	}
	if version > r.byWriter[writer].version {
		r.byWriter[writer] = telling{id, version, names}
		r.mergeHeard()
	}
}

// Each gives every writer's list, in order. The empty ones count too, since they take names back. The function must not call r.
func (r *Revocations) Each(give func(writer string, id uint64, version int64, names []string)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, writer := range slices.Sorted(maps.Keys(r.byWriter)) {
		t := r.byWriter[writer]
		give(writer, t.id, t.version, t.names)
	}
}

// Forget drops what the writers that have left have told, since they can no longer take it back.
func (r *Revocations) Forget(hasLeft func(writer string, id uint64) bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := len(r.byWriter)
	maps.DeleteFunc(r.byWriter, func(writer string, t telling) bool { return hasLeft(writer, t.id) })
	if len(r.byWriter) < before {
		r.mergeHeard()
	}
}

func (r *Revocations) mergeHeard() {
	var lists [][]string
	for _, t := range r.byWriter {
		lists = append(lists, t.names)
	}
	r.heard.set(lists...)
	r.all.set(r.own.get(), r.heard.get())
}

func (r *Revocations) setOwn(inUse, since map[string]bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own.set(slices.Collect(maps.Keys(inUse)), slices.Collect(maps.Keys(since)))
	r.all.set(r.own.get(), r.heard.get())
}

// revoke takes no writer's word against a writer. One mistake would otherwise cut the links that must carry its correction.
func (r *Revocations) revoke(h Holder) bool {
	if r == nil || h.Role == model.Writer {
		return false
	}
	_, found := slices.BinarySearch(r.heard.get(), strings.ToLower(h.Name))
	return found
}
