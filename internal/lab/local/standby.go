package local

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"connectrpc.com/connect"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/client"
	"github.com/tidewell-grid/keelson/model"
)

// StandbyName is the name under which a cluster lists its Standby.
const StandbyName = "north"

// Standby is a second bucket, and the mirror that fills it.
type Standby struct {
	Store Store
	// Bucket is nil if Config.Store was set. The standby is then another prefix of that store.
	Bucket *Process
	Mirror *Process
}

// NewStandby lays one out, and starts nothing.
func (c *Cluster) NewStandby() (*Standby, error) {
	s := &Standby{Store: c.Store, Mirror: &Process{Name: "mirror", Log: filepath.Join(c.config.Dir, "mirror.log"), cluster: c}}
	s.Store.Prefix = "standby"
	s.Mirror.command = func() []string {
		return []string{
			c.config.Binary, "mirror", "--bucket", c.Store.Location(), "--s3-endpoint", c.Store.URL,
			"--to", s.Store.Location(), "--to-s3-endpoint", s.Store.URL,
		}
	}
	c.Standby = s
	if c.Bucket == nil {
		s.Store.Prefix = c.Store.Prefix + "-standby"
		return s, nil
	}
	s.Bucket = &Process{}
	err := c.place(s.Bucket, "standby-bucket", func() []string {
		return []string{cmp.Or(c.config.BucketBinary, c.config.Binary), "bucket", "--listen", s.Bucket.Listen, "--data", s.Bucket.Data}
	})
	s.Store.URL = s.Bucket.URL()
	return s, err
}

// StartStandby has the running cluster list its Standby, unless it does already, and starts that bucket and its mirror.
func (c *Cluster) StartStandby(ctx context.Context) error {
	s := c.Standby
	if s.Bucket != nil && !s.Bucket.Running() {
		if err := s.Bucket.startServing(ctx); err != nil {
			return err
		}
	}
	admin, err := client.New(client.Config{URLs: URLs(c.Nodes(model.Writer)), TLS: c.ClientTLS()})
	if err != nil {
		return err
	}
	defer admin.Close()
	request := &api.AddStandbyRequest{Id: model.NewID().String(), Name: StandbyName, Location: s.Store.Location()}
	_, err = admin.Recovery.AddStandby(ctx, connect.NewRequest(request))
	if refusal := api.RefusalIn(err); err != nil && (refusal == nil || refusal.Reason != model.Conflict) {
		return err
	}
	return s.Mirror.Start()
}

// Processes returns the mirror, and then any bucket. It takes nil for no standby.
func (s *Standby) Processes() []*Process {
	switch {
	case s == nil:
		return nil
	case s.Bucket == nil:
		return []*Process{s.Mirror}
	}
	return []*Process{s.Mirror, s.Bucket}
}

func (s *Standby) stop() (err error) {
	for _, p := range s.Processes() {
		err = errors.Join(err, p.Stop())
	}
	return err
}
