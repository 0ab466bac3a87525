package history

import "testing"

func TestTheConversionKnowsOfAFuturePointThatADropLeftUncounted(t *testing.T) {
	h := Parse(`level 3
		rollup raw t1 12s 2s
		write raw a@-1.6s
		sleep 2.5s
		clear raw t1
		write raw d@1m0.6s
		drop raw
		raise
		rollup raw t1 12s 2s
		write raw a@1m2.8s
		sleep 2m`)
	if fault := Play(t, h, Options{}).Fault; fault != nil {
		t.Error(fault)
	}
}
