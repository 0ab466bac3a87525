package cli

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/tidewell-grid/keelson/internal/lab/s3server"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const bucketHeaderTimeout = 10 * time.Second

type bucketCommand struct {
	Listen  string   `required:"" env:"KEELSON_LISTEN" placeholder:"HOST:PORT" help:"The address to serve on."`
	Data    string   `required:"" env:"KEELSON_DATA" type:"path" placeholder:"DIR" help:"Where the objects are kept."`
	Create  []string `default:"keelson" placeholder:"NAME" help:"Buckets to create if they are absent. The default is one named keelson."`
	manners `embed:"" group:"To imitate a real store"`
	logging
}

// manners holds the flags for s3server.Manners.
type manners struct {
	WriteTime       time.Duration `placeholder:"DURATION" help:"Take this much longer over each PUT that is not refused."`
	ListTime        time.Duration `placeholder:"DURATION" help:"Take this much longer over each listing."`
	ConditionsFirst bool          `help:"Judge a PUT's condition before asking for its body."`
	NoOverlaps      bool          `help:"Answer 409 to a PUT of a key while another is under way."`
	KeySpacing      time.Duration `placeholder:"DURATION" help:"Answer 429 to a PUT that comes sooner after the last write of its key."`
	SignatureLife   time.Duration `placeholder:"DURATION" help:"Refuse a signature whose time is this far from the present. The default is 15m."`
}

func (bucketCommand) Help() string {
	return "Every request must be signed with the key in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. Clients address buckets in path style."
}

func (c *bucketCommand) Run(ctx context.Context, console *Console) error {
	key := bucket.Credentials{AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY")}
	if key.AccessKeyID == "" || key.SecretAccessKey == "" {
		return usageError("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to any values that you choose, and give clients the same")
	}
	logger := c.logger(console)
	objects, err := s3server.Open(s3server.Config{Dir: c.Data, Credentials: key, Buckets: c.Create, Logger: logger, Manners: s3server.Manners(c.manners)})
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return errors.Join(err, objects.Close())
	}
	logger.Info("serving", "address", listener.Addr(), "buckets", c.Create)
	server := &http.Server{Handler: objects, ReadHeaderTimeout: bucketHeaderTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return errors.Join(err, objects.Close())
	}
	return objects.Close()
}
