// Package peerpb holds the messages that nodes send to each other.
package peerpb

import (
	"errors"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/internal/state/roster"
	"github.com/tidewell-grid/keelson/internal/storage/archive/chain"
	"github.com/tidewell-grid/keelson/model"
)

// NewAnswer returns the wire form of a request's result.
func NewAnswer(seq uint64, at model.Position, err error) *Answer {
	a := &Answer{Seq: seq, Index: at.Index, Term: at.Term, Expired: errors.Is(err, model.ErrOutcomeExpired)}
	if err != nil {
		a.Error = err.Error()
	}
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		a.Reason = string(refusal.Reason)
	}
	return a
}

// Result is the inverse of NewAnswer.
func (a *Answer) Result() (model.Position, error) {
	at := model.Position{Index: a.GetIndex(), Term: a.GetTerm()}
	switch {
	case a.GetExpired():
		return at, model.ErrOutcomeExpired
	case a.GetReason() != "":
		return at, &model.Refusal{Reason: model.Reason(a.GetReason()), Message: a.GetError()}
	case a.GetError() != "":
		return at, errors.New(a.GetError())
	}
	return at, nil
}

// NewPosition returns the wire form of a position.
func NewPosition(at model.Position) *Position { return &Position{Index: at.Index, Term: at.Term} }

// Model is the inverse of NewPosition.
func (p *Position) Model() model.Position {
	return model.Position{Index: p.GetIndex(), Term: p.GetTerm()}
}

// NewSegment returns the wire form of a cursor, which is nil for that of an empty chain.
func NewSegment(c chain.Cursor) *Segment {
	if c.Number == 0 {
		return nil
	}
	return &Segment{Number: c.Number, Last: NewPosition(c.Last), Sum: c.Sum, Created: c.Created}
}

// Model is the inverse of NewSegment.
func (s *Segment) Model() chain.Cursor {
	return chain.Cursor{Number: s.GetNumber(), Last: s.GetLast().Model(), Sum: s.GetSum(), Created: s.GetCreated()}
}

// NewReport returns the wire form of a member's report.
func NewReport(id uint64, r roster.Report) *Report {
	report := &Report{Id: id, Live: r.Live, Silence: int64(r.Silence), Applied: r.Applied, Staleness: int64(r.Staleness), Build: NewBuild(r.Build), Zone: r.Zone}
	if r.Health != (roster.Health{}) {
		report.Health = NewHealth(r.Health)
	}
	report.Settings, report.Condition, report.Full = r.Settings.Proto(), NewCondition(r.Condition), r.Full
	return report
}

// Model is the inverse of NewReport.
func (r *Report) Model() roster.Report {
	return roster.Report{
		Live: r.GetLive(), Silence: time.Duration(r.GetSilence()), Applied: r.GetApplied(),
		Staleness: time.Duration(r.GetStaleness()), Health: r.GetHealth().Model(), Build: r.GetBuild().Model(),
		Settings: roster.SettingsFromProto(r.GetSettings()), Condition: r.GetCondition().Model(), Zone: r.GetZone(), Full: r.GetFull(),
	}
}

// ValidZone returns the zone that a learner reports, or none if that is no zone's name. The writers keep it and pass it on.
func (a *Ask) ValidZone() string {
	if roster.ValidateZone(a.GetZone()) != nil {
		return ""
	}
	return a.GetZone()
}

// NewCondition returns the wire form of a learner's condition, which is nil for the usual one.
func NewCondition(c roster.Condition) *Condition {
	if c == (roster.Condition{}) {
		return nil
	}
	return &Condition{
		Bucket: uint32(c.Bucket), Backlog: c.Backlog, BacklogGrows: c.BacklogGrows, Full: c.Full,
		Refusal: clip(c.Refusal, maxRefusalBytes), Expiry: clip(c.Expiry, maxExpiryBytes),
	}
}

// Model is the inverse of NewCondition.
func (c *Condition) Model() roster.Condition {
	return roster.Condition{
		Bucket: roster.Reach(c.GetBucket()), Backlog: c.GetBacklog(), BacklogGrows: c.GetBacklogGrows(), Full: c.GetFull(),
		Refusal: clip(c.GetRefusal(), maxRefusalBytes), Expiry: clip(c.GetExpiry(), maxExpiryBytes),
	}
}

// NewHealth returns the wire form of a writer's health.
func NewHealth(h roster.Health) *Health {
	return &Health{Cpu: h.CPU, Disk: h.Disk, Bucket: h.Bucket, Load: h.Load}
}

// Model is the inverse of NewHealth.
func (h *Health) Model() roster.Health {
	return roster.Health{CPU: h.GetCpu(), Disk: h.GetDisk(), Bucket: h.GetBucket(), Load: h.GetLoad()}
}

// These bound the text that one member makes the others keep and pass on.
const (
	maxVersionBytes = 128
	maxHoldupBytes  = 512
	maxRefusalBytes = 512
	// maxExpiryBytes holds the command that renews the largest token. One that was cut would lack some of its scope.
	maxExpiryBytes = 16 << 10
)

func clip(text string, limit int) string {
	return strings.ToValidUTF8(text[:min(len(text), limit)], "")
}

// NewFaults returns the wire form of a writer's faults, which is nil for none.
func NewFaults(f roster.Faults) *Faults {
	if f == (roster.Faults{}) {
		return nil
	}
	return &Faults{Uploads: f.Uploads, Ledger: f.Ledger, Throttled: f.Throttled, Holdup: clip(f.Holdup, maxHoldupBytes), Loss: f.Loss, Chore: clip(f.Chore, maxHoldupBytes)}
}

// Model is the inverse of NewFaults.
func (f *Faults) Model() roster.Faults {
	return roster.Faults{
		Uploads: f.GetUploads(), Ledger: f.GetLedger(), Throttled: f.GetThrottled(),
		Holdup: clip(f.GetHoldup(), maxHoldupBytes), Loss: clip(f.GetLoss(), maxHoldupBytes), Chore: clip(f.GetChore(), maxHoldupBytes),
	}
}

// NewIntake returns the wire form of a writer's intake, which is nil for none.
func NewIntake(i roster.Intake) *Intake {
	if i == (roster.Intake{}) {
		return nil
	}
	return &Intake{Saved: i.Saved, Refused: i.Refused, Refusal: clip(i.Refusal, maxRefusalBytes)}
}

// Model is the inverse of NewIntake.
func (i *Intake) Model() roster.Intake {
	return roster.Intake{Saved: i.GetSaved(), Refused: i.GetRefused(), Refusal: clip(i.GetRefusal(), maxRefusalBytes)}
}

// NewBuild returns the wire form of a build.
func NewBuild(b roster.Build) *Build { return &Build{Version: b.Version, Level: b.Level} }

// Model is the inverse of NewBuild.
func (b *Build) Model() roster.Build {
	return roster.Build{Version: clip(b.GetVersion(), maxVersionBytes), Level: b.GetLevel()}
}
