package recovery

import (
	"slices"

	"github.com/tidewell-grid/keelson/internal/state/logpb"
)

// stoppedPrefixes returns those that the source sweeps, and that the lost history had taken back. Another program may
// have its objects there by now.
func (p *past) stoppedPrefixes() (stopped []string) {
	for _, prefix := range p.source.Jobs().Sweep().Prefixes {
		swept := slices.Contains(p.latest.Jobs().Sweep().Prefixes, prefix)
		for _, order := range p.receipts {
			if change := order.GetSweptPrefix(); change != nil && change.Prefix == prefix && order.Index > p.whole.Index {
				swept = change.Swept
			}
		}
		if !swept {
			stopped = append(stopped, prefix)
		}
	}
	return stopped
}

func (s repeater) stopSweeping(prefixes []string) error {
	var orders []*logpb.Order
	for _, prefix := range prefixes {
		orders = append(orders, &logpb.Order{By: "restore", Action: &logpb.Order_SweptPrefix{SweptPrefix: &logpb.SweptPrefix{Prefix: prefix}}})
	}
	return s.obey(orders...)
}
