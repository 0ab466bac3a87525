package model

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/oklog/ulid/v2"
)

// The limits on a file and a change.
const (
	MaxTableBytes = 255
	MaxShardBytes = 255
	// MaxKeyBytes leaves room for the bucket prefix within the 1,024 bytes of an S3 key.
	MaxKeyBytes    = 768
	MaxMetaBytes   = 1024
	MaxOriginBytes = 1024
	// MaxChangeFiles bounds the files that one change adds and, separately, those it removes.
	MaxChangeFiles = 20_000
	// MaxChangeGaps bounds the Gaps of all files that one change adds.
	MaxChangeGaps = 20_000
)

// OwnPrefix starts the keys of Keelson's own objects.
const OwnPrefix = "_keelson/"

// CarriedPrefix holds the bytes of the adopted files that a mirror has carried into a bucket, each under its id.
const CarriedPrefix = OwnPrefix + "originals/"

// ErrOutcomeExpired answers a request whose id is older than the horizon. It is not a Refusal,
// since an earlier attempt may have been applied, and no retry will tell.
var ErrOutcomeExpired = errors.New("outcome no longer known: the id is older than the id horizon")

// Validate returns an Invalid refusal if no state could accept the change.
func (c Change) Validate() error {
	switch {
	case c.ID.IsZero():
		return Refuse(Invalid, "the change has no id")
	case len(c.Add)+len(c.Remove)+len(c.Schemas) == 0 && c.Trims.IsZero():
		return Refuse(Invalid, "the change adds and removes nothing")
	case c.AsOf != 0 && len(c.Remove) > 0:
		return Refuse(Invalid, "a change that removes files takes no asOf: those files name the deletes that it knows")
	case c.AsOf == 0 && !c.Trims.IsZero():
		return Refuse(Invalid, "a change that trims another needs an asOf")
	case c.Durability > Archived:
		return Refuse(Invalid, "the durability %d is unknown", c.Durability)
	case max(len(c.Add), len(c.Remove)) > MaxChangeFiles:
		return Refuse(Invalid, "the change adds %d files and removes %d; the limit is %d of each", len(c.Add), len(c.Remove), MaxChangeFiles)
	}
	gaps := 0
	for i := range c.Add {
		gaps += len(c.Add[i].Gaps)
	}
	if gaps > MaxChangeGaps {
		return Refuse(Invalid, "the change's files have %d gaps; the limit is %d", gaps, MaxChangeGaps)
	}
	for table, origin := range c.Origins {
		if ValidateTable(table) != nil || origin == "" || validateText("origin", origin, MaxOriginBytes) != nil {
			return Refuse(Invalid, "each origin needs a table, and 1 to %d printable bytes", MaxOriginBytes)
		}
	}
	if err := validateSchemas(c.Schemas, len(c.Add)+len(c.Remove) > 0); err != nil {
		return err
	}
	seen := make(map[ID]struct{}, len(c.Add)+len(c.Remove))
	check := func(list string, files []File, validate func(*File) error) error {
		for i := range files {
			if err := validate(&files[i]); err != nil {
				return Refuse(Invalid, "%s[%d]: %v", list, i, err)
			}
			before := len(seen)
			if seen[files[i].ID] = struct{}{}; len(seen) == before {
				return Refuse(Invalid, "%s[%d]: the change names file %s twice", list, i, files[i].ID)
			}
		}
		return nil
	}
	if err := check("add", c.Add, (*File).validate); err != nil {
		return err
	}
	return check("remove", c.Remove, (*File).validateIdentity)
}

// Validate returns an Invalid refusal if the file cannot be added to a catalog.
func (f File) Validate() error { return f.validate() }

func (f *File) validate() error {
	if err := f.validateIdentity(); err != nil {
		return err
	}
	if err := ValidateShard(f.Shard); err != nil {
		return err
	}
	if err := ValidateStripeTag(f.Striping.Tag); err != nil {
		return err
	}
	if len(f.Meta) > MaxMetaBytes {
		return Refuse(Invalid, "meta has %d bytes; the limit is %d", len(f.Meta), MaxMetaBytes)
	}
	row := f.Span.Min
	for _, gap := range f.Gaps {
		if gap.Min <= row || gap.Max < gap.Min || gap.Max >= f.Span.Max {
			return Refuse(Invalid, "the gaps must be in order, and each must lie between two rows")
		}
		row = gap.Max + 1
	}
	if IsAlias(f.Key) {
		return f.validateAlias()
	}
	id, err := KeyID(f.Key)
	if err == nil && id != f.ID {
		return Refuse(Invalid, "the last segment of key %q starts with %s, not with the file's id %s", f.Key, id, f.ID)
	}
	return err
}

// validateIdentity checks the fields by which a catalog finds a file.
func (f *File) validateIdentity() error {
	if f.ID.IsZero() {
		return Refuse(Invalid, "the file has no id")
	}
	if f.Span.Min > f.Span.Max {
		return Refuse(Invalid, "minTime is after maxTime")
	}
	return ValidateTable(f.Table)
}

// ValidateTable returns an Invalid refusal unless name can name a table.
func ValidateTable(name string) error {
	if name == "" {
		return Refuse(Invalid, "table is empty")
	}
	return validateText("table", name, MaxTableBytes)
}

// ValidateShard returns an Invalid refusal unless name, which may be empty, can name a shard.
func ValidateShard(name string) error { return validateText("shard", name, MaxShardBytes) }

// ValidateStripeTag returns an Invalid refusal unless series can be spread by a tag of that name.
func ValidateStripeTag(name string) error { return validateText("stripe tag", name, MaxShardBytes) }

// KeyID returns the id in a file's key, or an Invalid refusal if no file can have the key.
func KeyID(key string) (ID, error) {
	if key == "" {
		return ID{}, Refuse(Invalid, "key is empty")
	}
	if err := validateText("key", key, MaxKeyBytes); err != nil {
		return ID{}, err
	}
	id, problem := parseKey(key)
	if problem != "" {
		return ID{}, Refuse(Invalid, "key %q %s", key, problem)
	}
	return id, nil
}

func parseKey(key string) (id ID, problem string) {
	switch {
	case key[0] == '/':
		return id, "starts with a slash; it must be relative to the bucket prefix"
	case strings.HasPrefix(key, OwnPrefix):
		return id, "is under " + OwnPrefix + ", which is Keelson's own"
	}
	var name string
	for name = range strings.SplitSeq(key, "/") {
		if name == "" || name == "." || name == ".." {
			return id, fmt.Sprintf("is not a clean path: it has the segment %q", name)
		}
	}
	text := name[:min(len(name), ulid.EncodedSize)]
	id, err := ulid.ParseStrict(text)
	if err != nil {
		return id, "must have a last segment that starts with the file's id"
	}
	if text != strings.ToUpper(text) {
		return id, "must spell the file's id in upper case"
	}
	return id, ""
}

// validateText admits only what is safe in a log line and in the XML of an S3 request.
func validateText(field, text string, limit int) error {
	if len(text) > limit {
		return Refuse(Invalid, "%s has %d bytes; the limit is %d", field, len(text), limit)
	}
	plain := 0
	for plain < len(text) && text[plain]-' ' <= '~'-' ' {
		plain++
	}
	for _, r := range text[plain:] {
		switch {
		case r == utf8.RuneError && !utf8.ValidString(text):
			return Refuse(Invalid, "%s %q is not valid UTF-8", field, text)
		case unicode.IsControl(r), r == '\uFEFF', r == '\uFFFE', r == '\uFFFF':
			return Refuse(Invalid, "%s %q contains the unprintable character %U", field, text, r)
		}
	}
	return nil
}
