package cli

import (
	"context"
	"fmt"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/hint"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

type standbyCommand struct {
	List   standbyList   `cmd:"" default:"1" help:"List the standbys, and how far each is behind."`
	Add    standbyAdd    `cmd:"" help:"Name a second bucket that a mirror is to keep up with the cluster."`
	Remove standbyRemove `cmd:"" help:"Give up a standby. Its objects stay, and no delete reaches them any more."`
	remote
}

type standbyList struct{}

func (*standbyList) Run(ctx context.Context, s *session) error {
	answer, err := call(ctx, s, s.Recovery.ListStandbys, &api.ListStandbysRequest{})
	if err != nil {
		return err
	}
	return s.show(answer, func() {
		rows := newTable(s.Out, "STANDBY", "LOCATION", "STATE")
		for _, standby := range answer.Standbys {
			rows.row(standby.Name, standby.Location, describeStandby(standby))
		}
		rows.flush()
	})
}

func describeStandby(standby *api.Standby) string {
	text := "no whole copy yet"
	if standby.Index != 0 && standby.Lag == nil {
		text = fmt.Sprintf("up to index %d, and this node cannot tell how far behind that is", standby.Index)
	} else if standby.Index != 0 {
		text = fmt.Sprintf("up to index %d, at most %s behind", standby.Index, formatDuration(roughly(standby.Lag.AsDuration())))
	}
	if standby.Note != "" {
		text += "; " + standby.Note
	}
	return text
}

type standbyAdd struct {
	Name     string `arg:"" help:"A name of your choice, such as that of its region."`
	Location string `arg:"" help:"s3://BUCKET/PREFIX, which must be empty."`
	Yes      bool   `short:"y" help:"Do not ask."`
	retriable
}

func (c *standbyAdd) Run(ctx context.Context, s *session) error {
	location, err := bucket.ParseLocation(c.Location)
	if err != nil {
		return usageError("%w", err)
	}
	warning := fmt.Sprintf("A mirror will copy all data to %v, and delete there what the cluster does not need. From now on a delete is erased only once that mirror has erased it too.", location)
	if err := s.confirm(ctx, c.Yes, warning, "add"); err != nil {
		return unchanged(err)
	}
	request := &api.AddStandbyRequest{Id: c.id(), Name: c.Name, Location: c.Location}
	if err := order(ctx, s, &c.retriable, s.Recovery.AddStandby, request, "Added the standby"); err != nil {
		return err
	}
	if listed, err := call(ctx, s, s.Recovery.ListStandbys, &api.ListStandbysRequest{}); err == nil {
		fmt.Fprintf(s.Err, "Now run this near that bucket, and keep it running: %s\n", hint.Command("mirror", "--bucket", listed.Primary, "--to", location.String()))
	}
	return nil
}

type standbyRemove struct {
	Name string `arg:"" help:"The standby's name."`
	Yes  bool   `short:"y" help:"Do not ask."`
	retriable
}

func (c *standbyRemove) Run(ctx context.Context, s *session) error {
	if err := s.confirm(ctx, c.Yes, "Its mirror will stop. Its objects stay, and are then yours to erase.", "remove"); err != nil {
		return unchanged(err)
	}
	return order(ctx, s, &c.retriable, s.Recovery.RemoveStandby, &api.RemoveStandbyRequest{Id: c.id(), Name: c.Name}, "Removed the standby")
}
