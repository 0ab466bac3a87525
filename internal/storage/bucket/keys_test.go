package bucket

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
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
			time.Sleep(keysFileInterval + time.Second)
			if keys, err := store.client.Options().Credentials.Retrieve(t.Context()); err != nil || keys.AccessKeyID != step.want {
				t.Errorf("got the key %q and %v, want %q", keys.AccessKeyID, err, step.want)
			}
		}
	})
}
