package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/engine"
	"github.com/tidewell-grid/keelson/internal/machine"
	"github.com/tidewell-grid/keelson/internal/mirror"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
	"github.com/tidewell-grid/keelson/model"
)

// mending holds the flags by which an audit reaches the two buckets. No node has a right to the standby.
type mending struct {
	Mend              bool   `help:"Fetch the objects that are lost or cut short from a standby. This takes keys for both buckets, from the usual AWS_* settings."`
	S3Endpoint        string `name:"s3-endpoint" env:"KEELSON_S3_ENDPOINT" placeholder:"URL" help:"With --mend: the store of the cluster's bucket. The default is the one that the mirror uses."`
	StandbyS3Endpoint string `name:"standby-s3-endpoint" placeholder:"URL" help:"With --mend: the store of the standby. The default is the one that the mirror uses."`
	StandbyProfile    string `placeholder:"NAME" help:"With --mend: the AWS profile that has the keys and the region of the standby."`
}

// mend puts back what it can of an audit's findings, and reports whether that was anything.
func (c *mending) mend(ctx context.Context, s *session, found *api.AuditBucketResponse) (bool, error) {
	lost, err := lostIn(found)
	if err != nil || len(lost) == 0 {
		return false, err
	}
	status, err := s.status(ctx)
	if err != nil {
		return false, err
	}
	listed, err := call(ctx, s, s.Recovery.ListStandbys, &api.ListStandbysRequest{})
	if err != nil {
		return false, err
	}
	if len(listed.Standbys) == 0 {
		fmt.Fprintln(s.Err, "The cluster has no standby to mend it from.")
	}
	wanted := len(lost)
	var failures error
	for _, standby := range listed.Standbys {
		mended, err := c.mendFrom(ctx, status.Cluster, listed.Primary, standby, lost)
		fmt.Fprintf(s.Err, "Put back %s from the standby %s.\n", count(len(mended), "object"), standby.Name)
		failures = errors.Join(failures, err)
		lost = slices.DeleteFunc(lost, func(file model.File) bool { return slices.Contains(mended, file.Key) })
		if len(lost) == 0 {
			return true, nil
		}
	}
	return len(lost) < wanted, failures
}

func (c *mending) mendFrom(ctx context.Context, cluster, primary string, standby *api.Standby, lost []model.File) (mended []string, err error) {
	cfg := mirror.Config{Runtime: machine.System(), Format: engine.Format{}, NewSpool: newSpool, Logger: slog.New(slog.DiscardHandler)}
	cfg.Primary, err = openSide(ctx, bucket.Config{URL: primary, Endpoint: cmp.Or(c.S3Endpoint, standby.PrimaryEndpoint)}, mirrorCallLimit)
	if err != nil {
		return nil, err
	}
	endpoint := standby.Endpoint
	if endpoint == standby.PrimaryEndpoint {
		endpoint = cfg.Primary.Place.Endpoint
	}
	cfg.Standby, err = openSide(ctx, bucket.Config{URL: standby.Location, Endpoint: cmp.Or(c.StandbyS3Endpoint, endpoint), Profile: c.StandbyProfile}, mirrorCallLimit)
	if err != nil {
		return nil, err
	}
	return mirror.Mend(ctx, cfg, cluster, lost)
}

func lostIn(found *api.AuditBucketResponse) ([]model.File, error) {
	lost, err := api.ParseFiles("missing", slices.Concat(found.Missing, found.WrongSize))
	for i, key := range found.MissingHeld {
		file := model.File{Key: key}
		if i < len(found.MissingHeldFiles) { // A node of an earlier release sends none.
			file.Key, file.Bytes = found.MissingHeldFiles[i].Key, found.MissingHeldFiles[i].Bytes
		}
		lost = append(lost, file)
	}
	return lost, err
}
