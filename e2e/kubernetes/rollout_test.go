package kubernetes_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidewell-grid/keelson/internal/lab/need"
)

type pod struct{ name, image, ready string }

func (k controlPlane) writers() (pods []pod) {
	const columns = `jsonpath={range .items[*]}{.metadata.name} {.spec.containers[0].image} {.status.conditions[?(@.type=="Ready")].status}{"\n"}{end}`
	for line := range strings.Lines(k.kubectl("get", "pods", "--selector=role=writer", "--output", columns)) {
		var p pod
		_, _ = fmt.Sscan(line, &p.name, &p.image, &p.ready) // a new pod has no condition
		pods = append(pods, p)
	}
	return pods
}

func (k controlPlane) setReady(name, ready string) {
	k.kubectl("patch", "pod", name, "--subresource=status", "--patch", `{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": "`+ready+`"}]}}`)
}

func TestARolloutNeverTakesTheMajority(t *testing.T) {
	need.Long(t)
	k := startControlPlane(t)
	manifests, err := filepath.Abs("../../deploy/kubernetes")
	k.must(err)
	k.kubectl("apply", "--validate=strict", "--kustomize", manifests)
	k.until("five writers exist, though none is ready", func() bool { return len(k.writers()) == 5 })
	for i, p := range k.writers() {
		k.setReady(p.name, map[bool]string{true: "False", false: "True"}[i < 2])
	}
	k.kubectl("wait", "poddisruptionbudget/keelson-writers", "--for=jsonpath={.status.currentHealthy}=3")

	k.kubectl("set", "image", "statefulset/keelson-writer", "keelson=next")
	before := fmt.Sprint(k.writers())
	roll := k.start(filepath.Join(manifests, "roll-writers"))
	k.until("the roll has waited thrice", func() bool {
		if now := fmt.Sprint(k.writers()); now != before {
			t.Fatalf("with two writers unready, %s became %s", before, now)
		}
		return strings.Count(roll(), "must wait") >= 3
	})

	k.setReady("keelson-writer-0", "True")
	k.until("the roll is done", func() bool {
		ready, starting := 0, ""
		for _, p := range k.writers() {
			if p.ready == "True" {
				ready++
			} else if p.image == "next" {
				starting = p.name
			}
		}
		if ready < 4 {
			t.Fatalf("%d writers are ready: %v", ready, k.writers())
		}
		// A new pod stays unready until the roll has been refused the next, if there is one.
		_, since, _ := strings.Cut(roll(), "replacing "+starting)
		if starting != "" && (strings.Contains(since, "must wait") || !slices.ContainsFunc(k.writers(), func(p pod) bool { return p.image != "next" })) {
			k.setReady(starting, "True")
		}
		return strings.Contains(roll(), "every writer runs")
	})
	for _, p := range k.writers() {
		if p.image != "next" {
			t.Errorf("%s runs %s", p.name, p.image)
		}
	}
}
