package identity

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/tidewell-grid/keelson/model"
)

// fromUTF16 leaves the letters of a name that is in UTF-16, as PowerShell appends it to a file of any encoding.
var fromUTF16 = strings.NewReplacer("\x00", "", "\xff\xfe", "\n", "\xfe\xff", "\n")

// seam is where a name in UTF-16 was appended to a line with no end.
var seam = regexp.MustCompile(`([[:graph:]]{2})([[:alnum:]]\x00[^\x00]\x00)`)

// zeros are more than any text has in a row. A power cut can leave them in the place of a file's content.
const zeros = "\x00\x00\x00\x00"

// parseRevoked returns the names, and an error if a line is no name: skipping it unseen would leave someone's access in place.
func parseRevoked(text string) (names map[string]bool, err error) {
	names = map[string]bool{}
	if strings.Contains(text, zeros) {
		err = fmt.Errorf("%s is damaged: it holds zero bytes in the place of text", RevokedFile)
	}
	text = strings.ReplaceAll(text, zeros, "\n")
	text = fromUTF16.Replace(seam.ReplaceAllString(text, "$1\n$2"))
	for _, line := range strings.FieldsFunc(text, func(r rune) bool { return r == '\n' || r == '\r' }) {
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
// A writer tells other writers only the names in its own file, or a name could never be taken back.
// It is safe for concurrent use.
type Revocations struct {
	mu       sync.Mutex
	byWriter map[string][]string
	// Each is sorted.
	own, heard, all sortedNames
}

type sortedNames struct{ atomic.Value }

func (s *sortedNames) get() []string {
	names, _ := s.Load().([]string)
	return names
}

func (s *sortedNames) set(lists ...[]string) {
	names := slices.Concat(lists...)
	slices.Sort(names)
	s.Store(slices.Compact(names))
}

// Own returns the names in the node's own file. The caller must not change them.
func (r *Revocations) Own() []string { return r.own.get() }

// All is Own with the names that the node has heard.
func (r *Revocations) All() []string { return r.all.get() }

// Hear replaces what a writer has told.
func (r *Revocations) Hear(writer string, names []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byWriter == nil {
		r.byWriter = map[string][]string{}
	}
	r.byWriter[writer] = names
	r.heard.set(slices.Collect(maps.Values(r.byWriter))...)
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
