package model

import (
	"encoding/base64"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/oklog/ulid/v2"
)

const (
	unsyncedWord = ".unsynced."
	// maxUnsyncedTable keeps the last part of a key within the 255 bytes that a store on a file system allows.
	maxUnsyncedTable = 100
)

// Unsynced says where a file has rows whose change may be confirmed before it is archived. The file's key carries that,
// so the evidence is in the bucket before the answer is given. A restore that finds the object, and not its change,
// calls no rollup whole there.
type Unsynced struct {
	Table string
	Span  Span
}

// Mark returns a valid key with u after its id. It returns the key as it is if the table's name is too long for that.
func (u Unsynced) Mark(key string) string {
	if len(u.Table) > maxUnsyncedTable {
		return key
	}
	folder, name := path.Split(key)
	id, rest := name[:ulid.EncodedSize], name[ulid.EncodedSize:]
	table := base64.RawURLEncoding.EncodeToString([]byte(u.Table))
	return fmt.Sprintf("%s%s%s%d.%d.%s.%s", folder, id, unsyncedWord, u.Span.Min, u.Span.Max, table, strings.TrimPrefix(rest, "."))
}

// ParseUnsynced returns what Mark has put into a key.
func ParseUnsynced(key string) (u Unsynced, ok bool) {
	name := path.Base(key)
	mark, ok := strings.CutPrefix(name[min(len(name), ulid.EncodedSize):], unsyncedWord)
	if !ok {
		return u, false
	}
	parts := strings.SplitN(mark, ".", 4)
	if len(parts) < 4 {
		return u, false
	}
	first, errFirst := strconv.ParseInt(parts[0], 10, 64)
	last, errLast := strconv.ParseInt(parts[1], 10, 64)
	table, errTable := base64.RawURLEncoding.DecodeString(parts[2])
	u = Unsynced{Table: string(table), Span: Span{Min: first, Max: last}}
	return u, errFirst == nil && errLast == nil && errTable == nil && first <= last && ValidateTable(u.Table) == nil
}

// IsUnsynced reports whether the file's key is marked with its table and its span.
func (f *File) IsUnsynced() bool {
	u, ok := ParseUnsynced(f.Key)
	return ok && u == Unsynced{Table: f.Table, Span: f.Span}
}
