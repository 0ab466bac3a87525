package influx_test

import (
	"net/http"
	"testing"
)

func TestTextComesBackAsInfluxDB1ReturnsIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	const line = `a\=\"b,k=x` + "\t" + `y flow\ 3\"="D:\turbines\north\\r \"q\"" `
	c.write(line + "1")
	if r := c.offer("/api/v2/write?precision=ms", "# DML\n# CONTEXT-DATABASE:grid\n"+line+"2"); r.status != http.StatusNoContent {
		t.Fatal(r.body)
	}
	c.answers(`SELECT "flow 3\"" FROM "a=\"b" GROUP BY k`, `a="b map[k:x`+"\t"+`y] [1 D:\turbines\north\r "q"] [2 D:\turbines\north\r "q"]`)
	for _, garbled := range []string{"m f=1_0", "m f=0x1p2"} {
		if r := c.offer("/write", garbled); r.status != http.StatusBadRequest {
			t.Errorf("%s got %d", garbled, r.status)
		}
	}
}

func TestAPatternReadsOneRetentionPolicy(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.write("energy kwh=1 1")
	c.writeTo("db=grid&rp=year", "energy_hourly kwh=1 1")
	c.answers("SELECT kwh FROM /^energy/", "energy [1 1]")
	c.answers("SELECT kwh FROM year./^energy/", "energy_hourly [1 1]")
	c.answers("SHOW MEASUREMENTS ON grid.year", "measurements [energy_hourly]")
	c.writeTo("db=grid&rp=default", "wind kw=1 1")
	c.answers(`SELECT kw FROM "default"./^wind/`, "wind [1 1]")
	c.answers("SELECT kwh FROM /hourly/", "energy_hourly [1 1]")
}

func TestADatabaseIsListedOnceItIsCreated(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.answers("CREATE DATABASE test", "")
	c.answers("SHOW DATABASES", "databases [grid] [test]")
}
