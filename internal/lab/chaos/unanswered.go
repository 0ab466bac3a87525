package chaos

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/tidewell-grid/keelson/internal/lab/promise/record"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

var unansweredLine = regexp.MustCompile(regexp.QuoteMeta(bucket.UnansweredLine) + `" key=(\S+) bytes=(\d+)`)

// recordUnanswered adds the requests that the nodes, past and present, have logged as unanswered. The rig cannot
// see them all: a copy that is given up as its original is answered may never reach it.
func (s *Stage) recordUnanswered() {
	entries, err := os.ReadDir(s.config.Dir)
	s.must(err)
	now := s.recorder.Now()
	for _, entry := range entries {
		node, isLog := strings.CutSuffix(entry.Name(), ".log")
		if !isLog {
			continue
		}
		log, err := os.ReadFile(filepath.Join(s.config.Dir, entry.Name()))
		s.must(err)
		for _, line := range unansweredLine.FindAllSubmatch(log, -1) {
			size, err := strconv.ParseInt(string(line[2]), 10, 64)
			s.must(err)
			s.recorder.Add(&record.Op{Kind: record.Unanswered, Node: node, ID: string(line[1]), Size: size, Sent: now, Got: now})
		}
	}
}
