package bucket_test

import (
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/need"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/internal/storage/transfer"
)

func TestAConnectionToASickGatewayIsGivenUp(t *testing.T) {
	for _, status := range []int{500, 502, 503, 504} {
		var first sync.Once
		var sick string
		store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			first.Do(func() { sick = r.RemoteAddr })
			w.Header().Set("ETag", `"e"`)
			if r.RemoteAddr == sick {
				w.WriteHeader(status)
			}
		})
		_, _, before := store.Get(t.Context(), "k")
		_, _, after := store.Get(t.Context(), "k")
		if before == nil || after != nil {
			t.Errorf("got %v, and then %v", before, after)
		}
	}
}

// clocked is a store whose clock is so far ahead. The replies to what it accepts have the Date of a gateway.
func clocked(store, gateway time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().UTC()
		signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		if signed.Sub(now.Add(store)).Abs() > 15*time.Minute {
			w.Header().Set("Date", now.Add(store).Format(http.TimeFormat))
			refuse(http.StatusForbidden, "RequestTimeTooSkewed")(w, r)
			return
		}
		w.Header().Set("Date", now.Add(gateway).Format(http.TimeFormat))
		w.Header().Set("ETag", `"e"`)
	}
}

func TestAGatewaysWrongDateFailsNoRequest(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, -time.Hour} {
		store, _ := scripted(t, clocked(0, ahead))
		for range 3 {
			wantBody(t, store, "k", "")
		}
	}
}

// behindGateway gives every reply a Date that is so far ahead, and denies one key.
func behindGateway(store, gateway time.Duration) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		now := time.Now().UTC()
		w.Header().Set("Date", now.Add(gateway).Format(http.TimeFormat))
		signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		switch {
		case signed.Sub(now.Add(store)).Abs() > 15*time.Minute:
			refuse(http.StatusForbidden, "RequestTimeTooSkewed")(w, r)
		case strings.HasSuffix(r.URL.Path, "/denied"):
			refuse(http.StatusForbidden, "AccessDenied")(w, r)
		default:
			w.Header().Set("ETag", `"e"`)
		}
	}
}

func TestADenialWithAGatewaysWrongDateLocksNobodyOut(t *testing.T) {
	for name, c := range map[string]struct {
		store, gateway time.Duration
		requests       int
	}{
		"a gateway that is ahead":  {0, time.Hour, 8},
		"a gateway that is behind": {0, -time.Hour, 8},
		"a node that is behind":    {time.Hour, time.Hour, 7},
	} {
		store, requests := scripted(t, behindGateway(c.store, c.gateway))
		for range 2 {
			wantBody(t, queued(store), "k", "")
			if _, _, err := store.Get(t.Context(), "denied"); !errors.Is(err, bucket.ErrDenied) {
				t.Errorf("%s: the denied key gets %v", name, err)
			}
			wantBody(t, queued(store), "k", "")
		}
		if got := int(requests.Load()); got != c.requests {
			t.Errorf("%s: six calls made %d requests", name, got)
		}
	}
}

func TestANodeWithAWrongClockFailsNoCall(t *testing.T) {
	store, requests := scripted(t, clocked(time.Hour, time.Hour))
	for range 3 {
		wantBody(t, queued(store), "k", "")
	}
	if requests.Load() != 4 {
		t.Errorf("three calls made %d requests", requests.Load())
	}
}

func uploadSince(t *testing.T, store bucket.Store, since time.Time) error {
	_, err := queued(store).Do(t.Context(), bucket.Request{Op: bucket.Create, Key: "k", Body: []byte("x"), Since: since})
	return err
}

// A slow upload's repeat is some minutes old, and one that follows a long pause is older.
func TestTheSignatureOfAnUploadExpiresOnTimeWhateverTheNodesClockShows(t *testing.T) {
	need.Long(t)
	for _, ahead := range []time.Duration{0, time.Minute, 14 * time.Minute, 16 * time.Minute, 48 * time.Hour} {
		for _, ahead := range []time.Duration{ahead, -ahead} {
			for age, want := range map[time.Duration]error{0: nil, 14 * time.Minute: nil, bucket.SignatureLife + time.Second: bucket.ErrSkewed} {
				store, _ := scripted(t, clocked(ahead, ahead))
				wantBody(t, queued(store), "k", "")
				if err := uploadSince(t, store, time.Now().Add(-age)); !errors.Is(err, want) {
					t.Errorf("with the store %v ahead, an upload that is %v old gets %v", ahead, age, err)
				}
			}
		}
	}
}

func TestAGatewaysWrongDateFailsNoUpload(t *testing.T) {
	for _, ahead := range []time.Duration{time.Hour, 10 * time.Minute, -10 * time.Minute, -bucket.SignatureLife + time.Second, -16 * time.Minute, -time.Hour} {
		for _, age := range []time.Duration{0, 10 * time.Minute} {
			store, _ := scripted(t, clocked(0, ahead))
			wantBody(t, store, "k", "")
			if err := uploadSince(t, store, time.Now().Add(-age)); err != nil {
				t.Errorf("with the Date %v ahead, an upload that is %v old gets %v", ahead, age, err)
			}
		}
	}
}

func TestEveryRequestOfAnUploadIsSignedForTheTimeOfTheFirst(t *testing.T) {
	dates := make(chan time.Time, 2)
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		signed, _ := time.Parse("20060102T150405Z", r.Header.Get("X-Amz-Date"))
		dates <- signed
		if w.Header().Set("ETag", `"e"`); len(dates) == 1 {
			<-r.Context().Done()
		}
	})
	create(t, queued(store).As(transfer.Ingest), "k", "x") // Its copy comes a second later.
	if first, second := <-dates, <-dates; second.After(first) {
		t.Errorf("they are signed for %v and %v", first, second)
	}
}

func TestAStoreWithNoBatchDeleteGetsSingleOnes(t *testing.T) {
	for status, code := range map[int]string{400: "NotImplemented", 405: "MethodNotAllowed", 501: "NotImplemented"} {
		deleted := make(chan string, 4)
		store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			switch key := path.Base(r.URL.Path); {
			case r.Method != http.MethodDelete:
				refuse(status, code)(w, r)
			case key == "locked":
				refuse(http.StatusForbidden, "AccessDenied")(w, r)
			case key == "absent":
				refuse(http.StatusNotFound, "NoSuchKey")(w, r)
			case key == "intercepted":
				gatewayPage(w, r)
			default:
				deleted <- key
				w.WriteHeader(http.StatusNoContent)
			}
		})
		err := store.Delete(t.Context(), []string{"a", "locked", "absent", "b"})
		left, named := errors.AsType[*bucket.UndeletedError](err)
		if !named || !slices.Equal(left.Keys, []string{"locked"}) || len(deleted) != 2 {
			t.Errorf("%d keys are deleted: %v", len(deleted), err)
		}
		if store.Delete(t.Context(), []string{"intercepted"}) == nil {
			t.Error("a gateway's page passed for a delete")
		}
	}
}

func TestSingleDeletesKeepTheirProgressPastAFailure(t *testing.T) {
	for status, code := range map[int]string{500: "InternalError", 503: "SlowDown"} {
		var seen sync.Map
		store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
			key := path.Base(r.URL.Path)
			_, again := seen.LoadOrStore(key, true)
			switch {
			case r.Method != http.MethodDelete:
				refuse(http.StatusBadRequest, "NotImplemented")(w, r)
			case key == "always", key == "once" && !again:
				refuse(status, code)(w, r)
			default:
				w.WriteHeader(http.StatusNoContent)
			}
		})
		err := store.Delete(t.Context(), []string{"a", "once", "b"})
		if err != nil {
			t.Errorf("one %d failed the batch: %v", status, err)
		}
		err = store.Delete(t.Context(), []string{"a", "always", "b"})
		left, named := errors.AsType[*bucket.UndeletedError](err)
		if !named || !slices.Equal(left.Keys, []string{"always"}) {
			t.Errorf("the key that is left is not named: %v", err)
		}
	}
}

func TestAGatewaysOwnRefusalVouchesForNoDate(t *testing.T) {
	behind := behindGateway(0, time.Hour)
	store, _ := scripted(t, func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/throttled") {
			refuse(http.StatusTooManyRequests, "TooManyRequests")(w, r)
			return
		}
		behind(w, r)
	})
	for _, key := range []string{"denied", "throttled"} {
		if _, _, err := store.Get(t.Context(), key); err == nil {
			t.Fatalf("%s was read", key)
		}
	}
	wantBody(t, queued(store), "k", "")
}
