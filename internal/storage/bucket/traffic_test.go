package bucket

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestOnlyALastingFailureIsNamedAndItIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	calls, start, expired := newTraffic(slog.New(slog.NewTextHandler(&log, nil)), ""), time.Now(), errors.New("ExpiredToken")
	for _, step := range []struct {
		second    time.Duration
		operation string
		err, want error
	}{
		{0, "PutObject", nil, nil},
		{20, "PutObject", expired, nil},
		{21, "PutObject", nil, nil},
		{22, "PutObject", expired, nil},
		{23, "GetObject", nil, nil},
		{24, "PutObject", context.Canceled, nil},
		{25, "PutObject", expired, expired},
		{26, "PutObject", expired, expired},
		{27, "PutObject", nil, nil},
	} {
		now := start.Add(step.second * time.Second)
		if calls.count(t.Context(), step.operation, "data/file", now, now, step.err); !errors.Is(calls.failure(now), step.want) {
			t.Errorf("at %d s the failure is %v, want %v", step.second, calls.failure(now), step.want)
		}
	}
	if strings.Count(log.String(), "ExpiredToken") != 1 || !strings.Contains(log.String(), "works again") {
		t.Errorf("the log has %s", &log)
	}
}

func TestCallsThatWorkHideNoOutageOfAnotherKindOfObject(t *testing.T) {
	const witness, data, trial = "p/_keelson/writers/1", "p/cluster/data/file", "p/" + LedgerPrefix + "cluster/writer" + TrialSuffix
	denied, now := errors.New("AccessDenied"), time.Now()
	for _, key := range []string{data, trial} {
		calls := newTraffic(slog.New(slog.DiscardHandler), "p/")
		run := func(witnessErr error) {
			for range 5 {
				now = now.Add(time.Second)
				calls.count(t.Context(), putObject, key, now, now, denied)
				calls.count(t.Context(), putObject, witness, now, now, witnessErr)
			}
		}
		run(nil)
		if uploads, ledger := calls.faults(now); uploads != (key == data) || ledger != (key == trial) || !errors.Is(calls.failure(now), denied) {
			t.Errorf("with %s denied: uploads fail %v, the ledger %v, with %v", key, uploads, ledger, calls.failure(now))
		}
		run(denied)
		if calls.count(t.Context(), putObject, witness, now, now, nil); calls.failure(now) != nil {
			t.Errorf("an outage of everything has ended, and %s still has %v", key, calls.failure(now))
		}
	}
}

func TestAFailureNamesEveryKindOfCallThatFails(t *testing.T) {
	calls, now := newTraffic(slog.New(slog.DiscardHandler), ""), time.Now()
	for range 5 {
		now = now.Add(time.Second)
		calls.count(t.Context(), getObject, "cluster/data/file", now, now, ErrDenied)
		calls.count(t.Context(), getObject, LedgerPrefix+"cluster/1", now, now, ErrDenied)
	}
	if err := calls.failure(now); err == nil || !strings.Contains(err.Error(), "GetObject of data, GetObject of ledger") {
		t.Errorf("the failure is %v", err)
	}
}

func TestUploadsThatWorkOutweighTrialsThatFail(t *testing.T) {
	calls, now := newTraffic(slog.New(slog.DiscardHandler), ""), time.Now()
	for range 10 {
		now = now.Add(time.Second)
		calls.count(t.Context(), putObject, "cluster/data/wind/file", now, now, nil)
		calls.count(t.Context(), putObject, "cluster/data/old/file"+TrialSuffix, now, now, ErrDenied)
	}
	if uploads, _ := calls.faults(now); uploads || calls.failure(now) != nil {
		t.Errorf("uploads are said to fail: %v", calls.failure(now))
	}
}

// A writer that gets no points has only its trial uploads to show that it would take them.
func TestOneFolderThatFailsIsNoOutageOfAllUploads(t *testing.T) {
	calls, now := newTraffic(slog.New(slog.DiscardHandler), ""), time.Now()
	for range 10 {
		now = now.Add(time.Second)
		calls.count(ForJob(t.Context()), putObject, "cluster/data/wind_1m/file", now, now, ErrDenied)
		calls.count(t.Context(), putObject, "cluster/data/trial/file"+TrialSuffix, now, now, nil)
	}
	if uploads, _ := calls.faults(now); uploads || calls.failure(now) != nil {
		t.Errorf("all uploads are said to fail: %v", calls.failure(now))
	}
}

func TestCallsThatSpanAPauseAreNoOutage(t *testing.T) {
	calls, began := newTraffic(slog.New(slog.DiscardHandler), ""), time.Now()
	woke := began.Add(4 * time.Second)
	for range 3 {
		calls.count(t.Context(), putObject, "_keelson/writers/1", began, woke, context.DeadlineExceeded)
	}
	if err := calls.failure(woke); err != nil {
		t.Errorf("after the pause: %v", err)
	}
	calls.count(t.Context(), putObject, "_keelson/writers/1", woke, woke.Add(lasting), context.DeadlineExceeded)
	if calls.failure(woke.Add(lasting)) == nil {
		t.Error("a later call has failed too, and there is no outage")
	}
}

func TestAFewWritesOfTheLedgerThatAreTurnedAwayAreNoFault(t *testing.T) {
	calls, now := newTraffic(slog.New(slog.DiscardHandler), ""), time.Now()
	for range 2 * doubtful {
		now = now.Add(100 * time.Millisecond)
		calls.count(t.Context(), putObject, LedgerPrefix+"cluster/1", now, now, ErrThrottled)
	}
	if _, ledger := calls.faults(now); ledger {
		t.Error("the ledger is said to fail")
	}
}
