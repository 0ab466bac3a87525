// Tally is a small database that counts events, and an example of embedding Keelson. It keeps its
// own file format, reports its own load and supplies its own executor. Keelson does the rest.
//
//	go run . -name w1 -listen 127.0.0.1:7501 -dir /tmp/w1 -writers 1 \
//		-bucket s3://keelson/tally -s3-endpoint http://127.0.0.1:7400
//	curl -d '{"name": "login", "count": 3}' 127.0.0.1:7501/tally/visits
//	curl 127.0.0.1:7501/tally/visits
//	curl 127.0.0.1:7501/report
//
// The keelson commands, such as status, policy and delete, work on it as on any cluster.
package main

import (
	"context"
	"flag"
	"log"
	"os"
	"os/signal"
	"syscall"

	"github.com/tidewell-grid/keelson"
)

func main() {
	var config keelson.Config
	flag.StringVar(&config.Name, "name", "", "the node's name")
	flag.StringVar((*string)(&config.Role), "role", "writer", "writer, reader or compactor")
	flag.StringVar(&config.Listen, "listen", "", "HOST:PORT")
	flag.StringVar(&config.Dir, "dir", "", "the data directory")
	flag.StringVar(&config.Bucket, "bucket", "", "s3://BUCKET/PREFIX")
	flag.StringVar(&config.S3Endpoint, "s3-endpoint", "", "the URL of a store other than Amazon S3")
	flag.IntVar(&config.ExpectWriters, "writers", 3, "how many writers found the cluster")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	db, err := open(ctx, config)
	if err == nil {
		err = db.node.Run(ctx, executor{db.node})
	}
	stop()
	if err != nil {
		log.Fatal(err)
	}
}
