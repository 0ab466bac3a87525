package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tidewell-grid/keelson/api"
	"github.com/tidewell-grid/keelson/internal/storage/bucket"
)

const (
	// month and gigabyte are as stores bill them.
	month    = 730 * time.Hour
	gigabyte = 1 << 30

	largestShown = 20
)

var requestKinds = []string{bucket.PutRequest, bucket.GetRequest, bucket.ListRequest, bucket.DeleteRequest, bucket.UnansweredRequest}

type usageCommand struct {
	All bool `help:"List every table, and not only the 20 largest."`
	prices
	remote
}

// prices default to those of Amazon S3 Standard in us-east-1, in dollars.
type prices struct {
	StoragePrice float64 `env:"KEELSON_STORAGE_PRICE" default:"0.023" help:"The price of 1 GiB for a month."`
	PutPrice     float64 `env:"KEELSON_PUT_PRICE" default:"0.005" help:"The price of 1,000 uploads."`
	GetPrice     float64 `env:"KEELSON_GET_PRICE" default:"0.0004" help:"The price of 1,000 reads."`
	ListPrice    float64 `env:"KEELSON_LIST_PRICE" default:"0.005" help:"The price of 1,000 listings."`
	DeletePrice  float64 `env:"KEELSON_DELETE_PRICE" default:"0" help:"The price of 1,000 requests to delete."`
}

func (p prices) Validate() error {
	for _, price := range []float64{p.StoragePrice, p.PutPrice, p.GetPrice, p.ListPrice, p.DeletePrice} {
		if price < 0 || math.IsNaN(price) || price > 1e12 {
			return fmt.Errorf("%v is no price", price)
		}
	}
	return nil
}

func (p prices) ofBytes(bytes uint64) float64 { return float64(bytes) / gigabyte * p.StoragePrice }

func (p prices) ofRequests(kind string, count float64) float64 {
	perThousand := map[string]float64{bucket.PutRequest: p.PutPrice, bucket.GetRequest: p.GetPrice, bucket.ListRequest: p.ListPrice, bucket.DeleteRequest: p.DeletePrice}
	return count / 1000 * perThousand[kind]
}

// bill is what a month would cost, if the bytes and the rates of requests stayed as they are.
type bill struct {
	Bytes    uint64                  `json:"bytes,string"`
	Storage  float64                 `json:"storage"`
	Requests map[string]requestsItem `json:"requests"`
	Total    float64                 `json:"total"`
}

type requestsItem struct {
	Counted   uint64  `json:"counted,string"`
	PerSecond float64 `json:"perSecond"`
	Cost      float64 `json:"cost"`
}

// billOf adds up the nodes' rates, since each has counted for a time of its own.
func billOf(usage *api.GetUsageResponse, p prices) bill {
	b := bill{Bytes: usage.OwnBytes, Requests: map[string]requestsItem{}}
	for _, t := range usage.Tables {
		b.Bytes += bytesOf(t)
	}
	b.Storage = p.ofBytes(b.Bytes)
	b.Total = b.Storage
	for _, kind := range requestKinds {
		var item requestsItem
		for _, node := range usage.Requests {
			item.Counted += node.Counts[kind]
			item.PerSecond += float64(node.Counts[kind]) / max(1, node.Over.AsDuration().Seconds())
		}
		item.Cost = p.ofRequests(kind, item.PerSecond*month.Seconds())
		b.Requests[kind] = item
		b.Total += item.Cost
	}
	return b
}

func bytesOf(t *api.TableUsage) uint64 {
	return t.LiveBytes + t.HiddenBytes + t.HeldBytes + t.DeadBytes
}

func (usageCommand) Help() string {
	return "The default prices are those of Amazon S3 Standard, in dollars. It exits with 3 if some bytes or some member's requests could not be counted."
}

func (c *usageCommand) Run(ctx context.Context, s *session) error {
	usage, err := call(ctx, s, s.Usage.GetUsage, &api.GetUsageRequest{})
	if err != nil {
		return err
	}
	b := billOf(usage, c.prices)
	if s.JSON {
		err = printUsageAsJSON(s.Out, usage, b)
	} else {
		c.printTables(s.Out, usage)
		printBill(s.Out, usage, b)
	}
	if gaps := gapsIn(usage); err == nil && len(gaps) > 0 {
		return exitError{fmt.Errorf("these figures are too low: %s", strings.Join(gaps, "; ")), exitAttention}
	}
	return err
}

func printUsageAsJSON(out io.Writer, usage *api.GetUsageResponse, b bill) error {
	measured, err := jsonForm.Marshal(usage)
	if err != nil {
		return err
	}
	return json.NewEncoder(out).Encode(map[string]any{"usage": json.RawMessage(measured), "month": b})
}

func (c *usageCommand) printTables(out io.Writer, usage *api.GetUsageResponse) {
	rows := newTable(out, "TABLE", "LIVE", "HIDDEN", "HELD", "DEAD", "A MONTH")
	row := func(name string, t *api.TableUsage) {
		rows.row(name, formatBytes(t.LiveBytes), formatBytes(t.HiddenBytes), formatBytes(t.HeldBytes), formatBytes(t.DeadBytes), formatCost(c.ofBytes(bytesOf(t))))
	}
	largest := slices.SortedStableFunc(slices.Values(usage.Tables), func(a, b *api.TableUsage) int { return cmp.Compare(bytesOf(b), bytesOf(a)) })
	shown := len(largest)
	if !c.All {
		shown = min(shown, largestShown)
	}
	for _, t := range largest[:shown] {
		row(cmp.Or(t.Table, "(no table)"), t)
	}
	if rest := largest[shown:]; len(rest) > 0 {
		row(fmt.Sprintf("(%d more)", len(rest)), sumOf(rest))
	}
	row("(Keelson's records)", &api.TableUsage{LiveBytes: usage.OwnBytes})
	rows.flush()
}

func sumOf(tables []*api.TableUsage) *api.TableUsage {
	sum := &api.TableUsage{}
	for _, t := range tables {
		sum.LiveBytes += t.LiveBytes
		sum.HiddenBytes += t.HiddenBytes
		sum.HeldBytes += t.HeldBytes
		sum.DeadBytes += t.DeadBytes
	}
	return sum
}

func printBill(out io.Writer, usage *api.GetUsageResponse, b bill) {
	fmt.Fprintln(out)
	rows := newTable(out, "REQUESTS", "COUNTED", "A SECOND", "A MONTH")
	for _, kind := range requestKinds {
		item := b.Requests[kind]
		rows.row(kind, item.Counted, fmt.Sprintf("%.2f", item.PerSecond), formatCost(item.Cost))
	}
	rows.flush()
	shortest := time.Duration(math.MaxInt64)
	for _, node := range usage.Requests {
		shortest = min(shortest, node.Over.AsDuration())
	}
	fmt.Fprintf(out, "\nA month would cost %s: %s for %s, and %s for requests.\n", formatCost(b.Total), formatCost(b.Storage), formatBytes(b.Bytes), formatCost(b.Total-b.Storage))
	fmt.Fprintf(out, "That is at the mean rates of %s since each started, the last of them %s ago.\n", count(len(usage.Requests), "node"), formatDuration(roughly(shortest)))
}

func formatCost(cost float64) string { return fmt.Sprintf("%.2f", cost) }

func gapsIn(usage *api.GetUsageResponse) (gaps []string) {
	if usage.UnsizedObjects > 0 {
		gaps = append(gaps, fmt.Sprintf("there was no time to look up %s, so give a longer --timeout", count(usage.UnsizedObjects, "dead or held object")))
	} else if usage.OwnIncomplete {
		gaps = append(gaps, "there was no time to list Keelson's records, so give a longer --timeout")
	}
	if silent := usage.SilentMembers; len(silent) > 0 {
		gaps = append(gaps, fmt.Sprintf("%s did not tell their requests, such as %s", count(len(silent), "member"), printable(silent[0])))
	}
	return gaps
}
