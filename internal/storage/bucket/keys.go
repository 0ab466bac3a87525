package bucket

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
)

// reloadInterval spaces the readings of the AWS settings.
const reloadInterval = 5 * time.Second

// keyring provides the keys that sign requests. The SDK renews a session ahead of its end, but reads the credentials
// file only once, and after one failed renewal waits for minutes, even with a session that has expired. So while the
// keys come from that file, or have expired, the keyring loads the settings afresh.
type keyring struct {
	load   func(context.Context) (aws.Config, error)
	logger *slog.Logger

	mu     sync.Mutex
	source aws.CredentialsProvider
	loaded time.Time
	// failure is why the last renewal failed, until one succeeds.
	failure error
}

// Retrieve implements aws.CredentialsProvider. If nothing better can be had it returns expired keys, which
// Amazon S3 accepts during an outage of the service that renews them.
func (k *keyring) Retrieve(ctx context.Context) (aws.Credentials, error) {
	ctx = middleware.SetLogger(ctx, k)
	k.mu.Lock()
	source := k.source
	k.mu.Unlock()
	keys, err := source.Retrieve(ctx)
	stale := err != nil || keys.Expired()
	if ctx.Err() == nil && (stale || strings.HasPrefix(keys.Source, "SharedConfigCredentials")) && k.reloadIsDue() {
		if fresh, failure := k.reload(ctx, source); failure == nil {
			keys, err = fresh, nil
		} else if stale {
			k.fail(failure)
		}
	}
	if err != nil {
		return keys, blameMarkedFile(err)
	}
	return withoutLineEnds(keys)
}

func (k *keyring) reloadIsDue() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	due := time.Since(k.loaded) >= reloadInterval
	if due {
		k.loaded = time.Now()
	}
	return due
}

// reload replaces the source only with one of the same kind that works. A file that is being written would
// otherwise leave the node with no keys, or with those of the machine's role.
func (k *keyring) reload(ctx context.Context, old aws.CredentialsProvider) (aws.Credentials, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), reloadInterval) // It serves later requests too.
	defer cancel()
	settings, err := k.load(ctx)
	if err != nil {
		return aws.Credentials{}, err
	}
	if !slices.Equal(kindOf(settings.Credentials), kindOf(old)) {
		return aws.Credentials{}, errors.New("the AWS settings now name another kind of credentials, which takes a restart")
	}
	keys, err := settings.Credentials.Retrieve(ctx)
	if err == nil {
		k.mu.Lock()
		defer k.mu.Unlock()
		k.source, k.failure = settings.Credentials, nil
	}
	return keys, err
}

func kindOf(source aws.CredentialsProvider) []aws.CredentialSource {
	if known, ok := source.(aws.CredentialProviderSource); ok {
		return known.ProviderSources()
	}
	return nil
}

// Logf implements logging.Logger. The SDK reports in no other way that an early renewal has failed.
func (k *keyring) Logf(level logging.Classification, format string, args ...any) {
	if level == logging.Warn {
		k.logger.Error("cannot renew the keys to the bucket", "error", fmt.Sprintf(format, args...))
	}
}

func (k *keyring) fail(err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.failure == nil {
		k.logger.Error("the keys to the bucket have expired, and cannot be renewed", "error", err)
	}
	k.failure = err
}

// explain adds to a failure of the store's that the keys cannot be renewed, if that is so.
func (k *keyring) explain(err error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil || k.failure == nil {
		return err
	}
	return fmt.Errorf("the keys cannot be renewed: %w; and so %w", k.failure, err)
}
