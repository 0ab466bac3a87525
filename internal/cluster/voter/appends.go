package voter

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tidewell-grid/keelson/internal/timers"
)

// longMessage is the size of an append whose copy waits for all of timers.Presence.
const longMessage = 64 << 10

// sentAppends is what a peer has been sent in a term: the entries after one index and up to another.
type sentAppends struct {
	term, after, upTo uint64
	// crossed is when all of them should have arrived, and patience is the time that the last copy was given.
	crossed, patience time.Duration
	// long is the end of the last that was given more than the least time.
	long uint64
	// The last append of all went at the time at, and ended at end.
	at          time.Duration
	end, commit uint64
}

// skipAcknowledged takes from an append the entries that its peer is known to have. Raft learns of those
// only once they have their evidence.
func skipAcknowledged(m *raftpb.Message, acknowledged uint64) {
	if n := min(acknowledged-m.GetIndex(), uint64(len(m.GetEntries()))); acknowledged > m.GetIndex() && n > 0 {
		last := m.GetEntries()[n-1]
		m.Index, m.LogTerm, m.Entries = new(last.GetIndex()), new(last.GetTerm()), m.GetEntries()[n:]
	}
}

// pastCommit makes an append that straddles its receiver's commit index begin there. Raft would drop all of its entries,
// and a new leader's first goes by a pulse that may be older than that commit. Raft still checks the entry at which it begins.
func pastCommit(m *raftpb.Message, commit uint64) *raftpb.Message {
	if commit <= m.GetIndex() || commit >= m.GetIndex()+uint64(len(m.GetEntries())) {
		return m
	}
	rest := &raftpb.Message{Type: m.Type, From: m.From, To: m.To, Term: m.Term, Index: m.Index, Entries: m.GetEntries(), Commit: m.Commit}
	skipAcknowledged(rest, commit)
	return rest
}

// acknowledged ends the wait for an append that has arrived. Its time is reckoned for a narrow link, and on a
// quick one would keep back the few entries that the peer still lacks.
func (s *sentAppends) acknowledged(now time.Duration, index uint64) {
	if index >= s.long {
		s.crossed = min(s.crossed, now+timers.Heartbeat)
	}
}

// worthSending holds back an append that tells nothing new. Until a peer has answered, Raft repeats itself at
// every heartbeat, and each confirmed read is a heartbeat too. On a narrow link the copies would queue for
// minutes. So entries go again only once those before have had the time for their bytes, which doubles with
// each copy, and not while the peer is receiving a long message.
func (s *sentAppends) worthSending(now time.Duration, m *raftpb.Message, receiving bool) bool {
	after, end := m.GetIndex(), m.GetIndex()+uint64(len(m.GetEntries()))
	if m.GetTerm() != s.term || after < s.after {
		*s = sentAppends{term: m.GetTerm(), after: after, upTo: after}
	}
	patience := max(timers.Heartbeat, time.Duration(payload(m.GetEntries()))*timers.Presence/longMessage)
	switch {
	case after == end:
		if end == s.end && m.GetCommit() == s.commit && now < s.at+timers.Heartbeat {
			return false
		}
	case after < s.upTo && (now < s.crossed || receiving):
		return false
	case after < s.upTo:
		patience = max(patience, 2*s.patience)
		fallthrough
	default:
		s.upTo, s.patience = end, min(patience, timers.Presence)
		if s.crossed = max(s.crossed, now+s.patience); s.patience > timers.Heartbeat {
			s.long = end
		}
	}
	s.at, s.end, s.commit = now, end, m.GetCommit()
	return true
}
