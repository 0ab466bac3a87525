package model

import "context"

// Receipt says what has become of the points in one request. A handler that is mounted with IngestRight fills it in
// before it returns. The node makes its metrics of points from that, and names a sender that keeps being refused.
type Receipt struct {
	// Tables may name a table several times. Points whose table is not known are under the empty name.
	Tables []TablePoints
	// Refusal says why some or all of the request was refused, if sending it again would not help.
	Refusal string
}

// TablePoints counts a request's points of one table, by their outcome.
type TablePoints struct {
	Table string
	// Failed counts those that their sender was told to send again.
	Saved, Refused, Failed int
	// Cause says why some were refused, if this table has a reason of its own.
	Cause string
}

type receiptKey struct{}

// WithReceipt returns the context of a request whose handler is to fill in a receipt.
func WithReceipt(ctx context.Context, receipt *Receipt) context.Context {
	return context.WithValue(ctx, receiptKey{}, receipt)
}

// ReceiptOf returns the receipt of the request that is being served, or else one that nobody reads.
func ReceiptOf(ctx context.Context) *Receipt {
	if receipt, ok := ctx.Value(receiptKey{}).(*Receipt); ok {
		return receipt
	}
	return &Receipt{}
}
