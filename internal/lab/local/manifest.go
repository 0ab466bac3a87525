package local

import (
	"bytes"
	"encoding/json"

	"github.com/tidewell-grid/keelson/internal/storage/disk"
	"github.com/tidewell-grid/keelson/model"
)

// ManifestName is the file in which `keelson dev` describes its cluster.
const ManifestName = "cluster.json"

// Manifest tells another program how to reach each process and how to start it again.
type Manifest struct {
	Env    map[string]string `json:"env"`
	Bucket struct {
		Name   string `json:"name"`
		Prefix string `json:"prefix"`
		ManifestProcess
	} `json:"bucket"`
	Nodes []ManifestNode `json:"nodes"`
	// Standby is nil if there is none.
	Standby *ManifestStandby `json:"standby,omitempty"`
}

// ManifestStandby describes the second bucket and its mirror.
type ManifestStandby struct {
	Location string          `json:"location"`
	Bucket   ManifestProcess `json:"bucket"`
	Mirror   ManifestProcess `json:"mirror"`
}

// ManifestNode describes one node.
type ManifestNode struct {
	Name string     `json:"name"`
	Role model.Role `json:"role"`
	ManifestProcess
}

// ManifestProcess is what the bucket and the nodes have in common.
type ManifestProcess struct {
	URL  string   `json:"url"`
	PID  int      `json:"pid"`
	Data string   `json:"data"`
	Log  string   `json:"log"`
	Argv []string `json:"argv"`
}

func (p *Process) describe() ManifestProcess {
	return ManifestProcess{URL: p.URL(), PID: p.PID(), Data: p.Data, Log: p.Log, Argv: p.Argv()}
}

// WriteManifest describes a cluster that runs its own bucket. The file appears whole, because
// other programs wait for it, and is private, because it holds the bucket's key.
func (c *Cluster) WriteManifest(file string) error {
	m := Manifest{Env: c.Store.Env()}
	m.Bucket.Name, m.Bucket.Prefix, m.Bucket.ManifestProcess = c.Store.Name, c.Store.Prefix, c.Bucket.describe()
	for _, n := range c.Nodes() {
		m.Nodes = append(m.Nodes, ManifestNode{n.Name, n.Role, n.describe()})
	}
	if s := c.Standby; s != nil {
		m.Standby = &ManifestStandby{s.Store.Location(), s.Bucket.describe(), ManifestProcess{PID: s.Mirror.PID(), Log: s.Mirror.Log, Argv: s.Mirror.Argv()}}
	}
	text, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(disk.OS{}, file, bytes.NewReader(append(text, '\n')))
}
