package bucket

import (
	"context"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials"
)

// keysFileInterval is how long keys from the AWS credentials file are used before it is read again.
const keysFileInterval = 5 * time.Second

// followKeysFile makes keys that came from the AWS credentials file follow it, since an agent may renew
// them there. The SDK renews every other kind by itself, and reads that file only once.
func followKeysFile(ctx context.Context, settings *aws.Config) {
	last, fromFile := keysInFile(ctx, *settings)
	if !fromFile {
		return
	}
	// The cache calls this for one caller at a time.
	settings.Credentials = aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		// A file that is being written keeps the last keys in use.
		if reloaded, err := config.LoadDefaultConfig(ctx); err == nil {
			if keys, found := keysInFile(ctx, reloaded); found {
				last = keys
			}
		}
		last.CanExpire, last.Expires = true, time.Now().Add(keysFileInterval)
		return last, nil
	}))
}

// keysInFile sends no request.
func keysInFile(ctx context.Context, settings aws.Config) (keys aws.Credentials, found bool) {
	if !aws.IsCredentialsProvider(settings.Credentials, credentials.StaticCredentialsProvider{}) {
		return keys, false
	}
	keys, err := settings.Credentials.Retrieve(ctx)
	return keys, err == nil && strings.HasPrefix(keys.Source, "SharedConfigCredentials")
}
