package ingest

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestRefusedBodiesAreReadOnlyWithinARation(t *testing.T) {
	const length, seconds = 8 << 20, 4
	synctest.Test(t, func(t *testing.T) {
		d := &newFakeNode().Ingest.discards
		ration, text := d.cores.Size()*discardPerCore/length, make([]byte, length)
		read := func(perSecond int, failure error) (bodies int) {
			for range perSecond * seconds {
				body := bytes.NewReader(text)
				r := httptest.NewRequest(http.MethodPost, version2.path, body)
				_, _ = body.Seek(length-1, 0) // It is within the text, and spares copying that.
				if d.finish(r, failure); body.Len() == 0 {
					bodies++
				}
				time.Sleep(time.Second / time.Duration(perSecond))
			}
			return bodies
		}
		if got := read(ration, errNoRoom); got != ration*seconds {
			t.Errorf("within the ration, %d of %d bodies were read", got, ration*seconds)
		}
		if got := read(10*ration, errNoRoom); got < ration || got > ration*5/4+1 {
			t.Errorf("of a flood, %d bodies were read, where only the first second's ration of %d is allowed", got, ration)
		}
		time.Sleep(discardLead)
		if got := read(ration, errNoRoom); got != ration*seconds {
			t.Errorf("after the flood, %d of %d bodies were read", got, ration*seconds)
		}
		if got := read(10*ration, errLongBody); got != 10*ration*seconds {
			t.Errorf("%d of %d bodies were read whose clients must learn not to send them again", got, 10*ration*seconds)
		}
	})
}
