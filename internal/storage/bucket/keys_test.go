package bucket

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func TestKeysFollowTheCredentialsFile(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": file, "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "",
	} {
		t.Setenv(name, value)
	}
	synctest.Test(t, func(t *testing.T) {
		var store *S3
		for _, step := range []struct{ content, want string }{
			{"[default]\naws_access_key_id = first\naws_secret_access_key = s\n", "first"},
			{"[default]\naws_access_k", "first"},
			{"[default]\naws_access_key_id = second\naws_secret_access_key = s\n", "second"},
		} {
			err := os.WriteFile(file, []byte(step.content), 0o600)
			if err == nil && store == nil {
				store, err = Open(t.Context(), Config{URL: "s3://keelson", Endpoint: "http://127.0.0.1:1"})
			}
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(reloadInterval + time.Second)
			if keys, err := store.client.Options().Credentials.Retrieve(t.Context()); err != nil || keys.AccessKeyID != step.want {
				t.Errorf("got the key %q and %v, want %q", keys.AccessKeyID, err, step.want)
			}
		}
	})
}

// tokenService gives sessions of 25 s, unless it is down.
type tokenService struct {
	down     atomic.Bool
	sessions atomic.Int32
}

func (s *tokenService) UsesRefreshLifecycle() bool { return true } // as the SDK's providers of a role do

func (s *tokenService) Retrieve(context.Context) (aws.Credentials, error) {
	if s.down.Load() {
		return aws.Credentials{}, errors.New("no tokens today")
	}
	return aws.Credentials{AccessKeyID: fmt.Sprint(s.sessions.Add(1)), SecretAccessKey: "s", CanExpire: true, Expires: time.Now().Add(25 * time.Second)}, nil
}

func TestAFailedRenewalIsToldAtOnceAndMadeGoodSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		service := new(tokenService)
		load := func(context.Context) (aws.Config, error) {
			return aws.Config{Credentials: aws.NewCredentialsCache(service)}, nil
		}
		settings, _ := load(t.Context())
		ring := &keyring{load: load, logger: slog.New(slog.NewTextHandler(&log, nil)), source: settings.Credentials}
		use := func(seconds int) (keys aws.Credentials) {
			for range seconds {
				time.Sleep(time.Second)
				keys, _ = ring.Retrieve(t.Context())
			}
			return keys
		}
		use(1)
		service.down.Store(true)
		if keys := use(5); keys.Expired() || !strings.Contains(log.String(), "no tokens today") {
			t.Errorf("the session lasts until %v, and the log is %q", keys.Expires, &log)
		}
		expired := errors.New("ExpiredToken")
		if keys := use(25); !keys.HasKeys() || !strings.Contains(ring.explain(expired).Error(), "no tokens today") {
			t.Errorf("it has keys: %v; and the failure is %v", keys.HasKeys(), ring.explain(expired))
		}
		service.down.Store(false)
		if keys := use(6); keys.Expired() || ring.explain(expired).Error() != expired.Error() {
			t.Errorf("the session lasts until %v, and the failure is %v", keys.Expires, ring.explain(expired))
		}
	})
}

func TestACredentialsFileWithAUTF8MarkIsNamed(t *testing.T) {
	file := filepath.Join(t.TempDir(), "credentials")
	for name, value := range map[string]string{
		"AWS_SHARED_CREDENTIALS_FILE": file, "AWS_CONFIG_FILE": os.DevNull, "AWS_EC2_METADATA_DISABLED": "true",
		"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": "", "AWS_PROFILE": "",
	} {
		t.Setenv(name, value)
	}
	if err := os.WriteFile(file, []byte("\uFEFF[default]\naws_access_key_id = k\naws_secret_access_key = s\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	store, err := Open(t.Context(), Config{URL: "s3://bucket/p", Endpoint: "http://store.invalid"})
	if err != nil {
		t.Fatal(err)
	}
	_, err = store.keys.Retrieve(t.Context())
	if err == nil || !strings.HasPrefix(err.Error(), file+" begins with a byte order mark") {
		t.Errorf("got %v", err)
	}
}
