package influx_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestSourcesThatRepeatTablesAreRefusedAtOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.writeMany(30, func(i int) string { return fmt.Sprintf("m%d v=1 0", i) })
	c.answers("SHOW FIELD KEYS FROM /m29/,/m29/,m29", "m29 [v float]")
	c.refuses("SHOW FIELD KEYS FROM "+strings.Repeat("/./,", 700)+"m0", "repeat tables")
}
