package s3server

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

// The AWS CLI sends checksums in headers over HTTP, and in aws-chunked trailers over HTTPS.
func TestAWSCLI(t *testing.T) {
	need.Long(t)
	for scheme, start := range map[string]func(*httptest.Server){"http": (*httptest.Server).Start, "https": (*httptest.Server).StartTLS} {
		t.Run(scheme, func(t *testing.T) {
			c := newOutsideClient(t, "aws", start)
			c.flags = []string{"--endpoint-url", c.endpoint}
			c.run("s3 mb s3://made")
			c.run("s3 sync up s3://made/p")
			c.wantOutput("s3 ls s3://made/p/", "PRE dir/")
			c.run("s3 sync s3://made/p down")
			c.wantSameFiles()
			c.run("s3 rm --recursive s3://made/p")
			c.wantOutput("s3 ls --recursive --summarize s3://made", "Total Objects: 0")
			c.wantBlobs(0)
		})
	}
}

func TestEmptyBodyGetsItsContinue(t *testing.T) {
	listener := httptest.NewServer(newHarness(t).Server)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	fmt.Fprint(connection, "PUT /bkt/k HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 0\r\n\r\n")
	if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(line, "100 Continue") {
		t.Errorf("got %q, %v", line, err)
	}
}

func TestRclone(t *testing.T) {
	c := newOutsideClient(t, "rclone", (*httptest.Server).Start)
	c.flags = []string{"--s3-provider=Other", "--s3-env-auth", "--s3-endpoint", c.endpoint, "--s3-upload-cutoff=8M", "--multi-thread-cutoff=8M"}
	c.run("sync up :s3:made/p")
	c.wantOutput("lsd :s3:", "made")
	c.wantOutput("check up :s3:made/p", "3 matching files")
	c.run("sync :s3:made/p down")
	c.wantSameFiles()
	c.run("delete :s3:made/p")
	c.wantOutput("size :s3:made", "Total objects: 0")
	c.wantBlobs(0)
}

// outsideClient runs a program against a server, in a directory that has the files below in "up".
type outsideClient struct {
	harness
	program, dir, endpoint string
	flags, env             []string
}

var clientFiles = map[string]int{"empty": 0, "dir/a b+c&é": 100, "dir/in-parts": 18 << 20}

func newOutsideClient(t *testing.T, program string, start func(*httptest.Server)) outsideClient {
	need.Program(t, program)
	t.Parallel()
	c := outsideClient{harness: newHarness(t), program: program, dir: t.TempDir()}
	listener := httptest.NewUnstartedServer(c.Server)
	start(listener)
	t.Cleanup(listener.Close)
	c.endpoint = listener.URL
	c.env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + c.dir, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=" + testKey.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + testKey.SecretAccessKey,
	}
	if listener.TLS != nil {
		c.write("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: listener.Certificate().Raw}))
		c.env = append(c.env, "AWS_CA_BUNDLE=ca.pem")
	}
	for name, size := range clientFiles {
		body := make([]byte, size)
		rand.Read(body)
		c.write("up/"+name, body)
	}
	return c
}

func (c outsideClient) write(name string, body []byte) {
	path := filepath.Join(c.dir, name)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, body, 0o600)); err != nil {
		c.Fatal(err)
	}
}

func (c outsideClient) run(args string) string {
	c.Helper()
	command := exec.CommandContext(c.Context(), c.program, append(strings.Fields(args), c.flags...)...)
	command.Dir, command.Env = c.dir, c.env
	output, err := command.CombinedOutput()
	if err != nil {
		c.Fatalf("%s %s: %v\n%s", c.program, args, err, output)
	}
	return string(output)
}

func (c outsideClient) wantOutput(args, want string) {
	c.Helper()
	if output := c.run(args); !strings.Contains(output, want) {
		c.Errorf("%s %s printed %q, want %q in it", c.program, args, output, want)
	}
}

func (c outsideClient) wantSameFiles() {
	for name := range clientFiles {
		up, upErr := os.ReadFile(filepath.Join(c.dir, "up", name))
		down, downErr := os.ReadFile(filepath.Join(c.dir, "down", name))
		if err := errors.Join(upErr, downErr); err != nil || !bytes.Equal(up, down) {
			c.Errorf("%s came back changed (%v)", name, err)
		}
	}
}
