// Package kubernetes_test runs deploy/kubernetes on a real API server and controllers. There is no
// kubelet: the test says which pods are ready.
package kubernetes_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/local"
	"github.com/tidewell-grid/keelson/internal/lab/need"
)

const kubeconfig = `apiVersion: v1
kind: Config
current-context: test
clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", insecure-skip-tls-verify: true}}]
users: [{name: test, user: {token: secret}}]
contexts: [{name: test, context: {cluster: test, user: test, namespace: keelson}}]
`

type controlPlane struct {
	t   *testing.T
	dir string
}

func startControlPlane(t *testing.T) controlPlane {
	k := controlPlane{t, t.TempDir()}
	ports, release, err := local.ReservePorts(3)
	k.must(err)
	t.Cleanup(release)
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	k.must(err)
	for name, text := range map[string]string{
		"key":        string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})),
		"tokens":     "secret,admin,1,system:masters\n",
		"kubeconfig": fmt.Sprintf(kubeconfig, ports[2]),
	} {
		k.must(os.WriteFile(filepath.Join(k.dir, name), []byte(text), 0o600))
	}

	etcd, peer := fmt.Sprint("http://127.0.0.1:", ports[0]), fmt.Sprint("http://127.0.0.1:", ports[1])
	k.start("etcd", "--unsafe-no-fsync", "--listen-client-urls="+etcd, "--advertise-client-urls="+etcd,
		"--listen-peer-urls="+peer, "--initial-advertise-peer-urls="+peer, "--initial-cluster=default="+peer)
	k.start("kube-apiserver", "--etcd-servers="+etcd, "--cert-dir=.", "--token-auth-file=tokens", fmt.Sprint("--secure-port=", ports[2]),
		"--bind-address=127.0.0.1", "--advertise-address=127.0.0.1", "--endpoint-reconciler-type=none",
		"--service-account-key-file=key", "--service-account-signing-key-file=key", "--service-account-issuer=https://127.0.0.1")
	k.until("the API server is up", func() bool { return k.command("kubectl", "create", "namespace", "keelson").Run() == nil })
	k.start("kube-controller-manager", "--kubeconfig=kubeconfig", "--controllers=statefulset,disruption", "--secure-port=0", "--leader-elect=false")
	k.kubectl("label", "namespace", "keelson", "pod-security.kubernetes.io/enforce=restricted")
	return k
}

func (k controlPlane) must(err error) {
	k.t.Helper()
	if err != nil {
		k.t.Fatal(err)
	}
}

func (k controlPlane) command(program string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(k.t.Context(), need.Program(k.t, program), args...)
	cmd.Dir, cmd.Env = k.dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + k.dir, "KUBECONFIG=" + filepath.Join(k.dir, "kubeconfig")}
	return cmd
}

// start runs a program until the test ends, and returns a function that reads its output so far.
func (k controlPlane) start(program string, args ...string) (output func() string) {
	log, err := os.CreateTemp(k.dir, "log")
	k.must(err)
	defer log.Close()
	cmd := k.command(program, args...)
	cmd.Stdout, cmd.Stderr = log, log
	k.must(cmd.Start())
	output = func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
	k.t.Cleanup(func() {
		_ = cmd.Wait() // the test's context has killed it
		if text := output(); k.t.Failed() {
			k.t.Logf("the output of %s ends:\n%s", program, text[max(0, len(text)-2000):])
		}
	})
	return output
}

func (k controlPlane) kubectl(args ...string) string {
	k.t.Helper()
	out, err := k.command("kubectl", args...).CombinedOutput()
	if err != nil {
		k.t.Fatalf("kubectl %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return string(out)
}

func (k controlPlane) until(what string, holds func() bool) {
	k.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !holds(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			k.t.Fatalf("waited in vain until %s", what)
		}
	}
}
