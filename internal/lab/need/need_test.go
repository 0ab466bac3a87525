package need

import (
	"flag"
	"testing"
)

// ending records how a test would have ended.
type ending struct {
	testing.TB
	how string
}

func (e *ending) Skipf(string, ...any)  { e.end("skipped") }
func (e *ending) Fatalf(string, ...any) { e.end("failed") }

func (e *ending) end(how string) {
	if e.how == "" {
		e.how = how
	}
}

func TestWhatIsLeftOut(t *testing.T) {
	absent := func(t testing.TB) { Program(t, "no-such-program") }
	seeded := func(t testing.TB) {
		if Seeds(8) < 8 {
			t.Skipf("some seeds are left out")
		}
	}
	defer flag.Set("test.run", flag.Lookup("test.run").Value.String()) //nolint:errcheck // The flag exists.
	for _, c := range []struct {
		name, long, strict, run string
		test                    func(testing.TB)
		want                    string
	}{
		{name: "a long test", test: Long, want: "skipped"},
		{name: "a long test, asked for", long: "1", test: Long},
		{name: "a long test, named", run: "TestSomething", test: Long},
		{name: "many seeds", test: seeded, want: "skipped"},
		{name: "many seeds, asked for", long: "1", test: seeded},
		{name: "a missing program", test: absent, want: "skipped"},
		{name: "a missing program, in CI", strict: "1", test: absent, want: "failed"},
		{name: "a program that is there", strict: "1", test: func(t testing.TB) { Program(t, "go") }},
	} {
		t.Setenv(longVariable, c.long)
		t.Setenv(strictVariable, c.strict)
		if err := flag.Set("test.run", c.run); err != nil {
			t.Fatal(err)
		}
		got := &ending{TB: t}
		if c.test(got); got.how != c.want {
			t.Errorf("%s: %q, want %q", c.name, got.how, c.want)
		}
	}
}
