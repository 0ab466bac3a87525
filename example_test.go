package keelson_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"

	"github.com/tidewell-grid/keelson"
	"github.com/tidewell-grid/keelson/model"
)

// A database runs a node, writes a file, and finds it again.
func Example() {
	ctx, stop := context.WithCancel(context.Background())
	node, err := keelson.Open(ctx, keelson.Config{
		Name: "writer-1", Role: model.Writer, ExpectWriters: 1,
		Listen: "127.0.0.1:0", Dir: newDir(), Bucket: newBucket(), S3Endpoint: s3Endpoint,
	})
	check(err)
	stopped := make(chan error)
	go func() { stopped <- node.Run(ctx, nil) }()
	check(node.AwaitReady(ctx))

	// Upload first, then commit. The file exists for readers once the commit is saved.
	id, now := model.NewID(), time.Now().UnixNano()
	file := model.File{ID: id, Key: "wind/" + id.String() + ".csv", Table: "wind", Span: model.Span{Min: now, Max: now}, Rows: 1}
	check(node.Objects().Upload(ctx, file.Key, []byte("turbine-7,1840")))
	saved, err := node.Commit(ctx, model.Change{ID: model.NewID(), Add: []model.File{file}})
	check(err)

	// On any node, MinIndex makes a listing hold what was just saved.
	listing, err := node.List(ctx, model.Selection{Table: "wind", Span: model.AllTime()}, model.Freshness{MinIndex: saved.Index})
	check(err)
	for _, f := range listing.Files {
		body, err := node.Objects().Get(ctx, f.Key)
		check(err)
		fmt.Printf("%s\n", body)
	}

	stop()
	check(<-stopped)
	// Output: turbine-7,1840
}

// A retry applies once, and a refusal is certain.
func ExampleNode_Commit() {
	ctx := context.Background()
	node, stop := startNode()
	defer stop()

	change := model.Change{ID: model.NewID(), Add: []model.File{windFile()}}
	first, err := node.Commit(ctx, change)
	check(err)
	retry, err := node.Commit(ctx, change)
	check(err)
	fmt.Println("the retry got the first answer:", retry == first)

	_, err = node.Commit(ctx, model.Change{ID: model.NewID(), Remove: []model.File{windFile()}})
	if refusal, ok := errors.AsType[*model.Refusal](err); ok {
		fmt.Println("removing a file that is not live:", refusal.Reason)
	}
	// Output:
	// the retry got the first answer: true
	// removing a file that is not live: conflict
}

// A cache follows a table with no gap by listing it, and watching from the listing's index.
func ExampleNode_Watch() {
	ctx := context.Background()
	node, stop := startNode()
	defer stop()

	listing, err := node.List(ctx, model.Selection{Table: "wind", Span: model.AllTime()}, model.Freshness{})
	check(err)
	_, err = node.Commit(ctx, model.Change{ID: model.NewID(), Add: []model.File{windFile(), windFile()}})
	check(err)

	for event, err := range node.Watch(ctx, "wind", listing.Read.Index) {
		check(err)
		fmt.Println(len(listing.Files), "listed,", len(event.Add), "added since")
		break
	}
	// Output: 0 listed, 2 added since
}

// A database's own routes share the node's address, TLS and rights.
func ExampleNode_Handle() {
	node, err := keelson.Open(context.Background(), loneWriter())
	check(err)
	node.Handle("GET /hello", model.ReadRight, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(w, "hello from", node.Name())
	}))
	stop := run(node)
	defer stop()

	response, err := http.Get(node.URL() + "/hello")
	check(err)
	defer response.Body.Close()
	_, err = io.Copy(os.Stdout, response.Body)
	check(err)
	// Output: hello from writer-1
}
