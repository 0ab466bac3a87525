// Command logs compares stores for the Raft log: "logs speed DIR" and "logs faults DIR".
package main

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tidewell-grid/keelson/internal/storage/log"
)

var root string

func main() {
	root = must(os.MkdirTemp(os.Args[2], "logs"))
	defer os.RemoveAll(root)
	if os.Args[1] == "speed" {
		latency("200 B", 200, 3000)
		latency("1 MiB", 1<<20, 200)
		reopen(10)
		return
	}
	segmentBytes = 64 << 10
	for _, c := range candidates {
		if len(os.Args) < 4 || os.Args[3] == c.name {
			faults(c)
		}
	}
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T { check(err); return value }

func fresh() string { return filepath.Join(must(os.MkdirTemp(root, "")), "log") }

// write returns the record of that number, in a log whose records have the same count of entries.
func write(number, entries uint64, size int) log.Record {
	r := log.Record{HardState: &raftpb.HardState{Term: new(uint64(1)), Vote: new(uint64(1)), Commit: new(number)}}
	for i := range entries {
		r.Entries = append(r.Entries, &raftpb.Entry{Term: new(uint64(1)), Index: new((number-1)*entries + i + 1), Data: bytes.Repeat([]byte{7}, size)})
	}
	return r
}

// latency takes the stores in turns of 20 appends, so that they share the disk's moods.
func latency(label string, size int, appends uint64) {
	stores, times := []store{}, make([][]time.Duration, len(candidates))
	for _, c := range candidates {
		stores = append(stores, must(c.open(fresh(), true, &log.Contents{})))
	}
	for turn := uint64(0); turn < appends; turn += 20 {
		for i, s := range stores {
			for n := turn + 1; n <= turn+20; n++ {
				r, start := write(n, 1, size), time.Now()
				check(s.append(n, r))
				times[i] = append(times[i], time.Since(start).Round(time.Microsecond))
			}
		}
	}
	for i, t := range times {
		slices.Sort(t)
		fmt.Println(label, candidates[i].name, "p50", t[len(t)/2], "p99", t[len(t)*99/100])
		check(stores[i].close())
	}
}

func reopen(perRecord uint64) {
	records := 300_000 / perRecord
	for _, c := range candidates {
		dir := fresh()
		s := must(c.open(dir, true, &log.Contents{}))
		for n := uint64(1); n <= records; n++ {
			check(s.append(n, write(n, perRecord, 200)))
		}
		var opens []time.Duration
		for range 5 {
			check(s.close())
			runtime.GC()
			var contents log.Contents
			start := time.Now()
			s = must(c.open(dir, false, &contents))
			if opens = append(opens, time.Since(start).Round(time.Millisecond)); len(contents.Entries) != 300_000 {
				panic(len(contents.Entries))
			}
		}
		size := 0
		for _, data := range image(dir) {
			size += len(data)
		}
		start := time.Now()
		check(s.trim(records/2, 150_000))
		slices.Sort(opens)
		fmt.Println("300,000 entries", c.name, "open", opens[2], "MiB", size>>20, "trim half", time.Since(start))
		check(s.close())
	}
}

func image(dir string) map[string][]byte {
	files := map[string][]byte{}
	for _, entry := range must(os.ReadDir(dir)) {
		files[entry.Name()], _ = os.ReadFile(filepath.Join(dir, entry.Name()))
	}
	return files
}

// outcome opens a copy of the files, and names the first of the wanted states that it holds.
func outcome(c candidate, files map[string][]byte, wanted ...log.Contents) string {
	dir := fresh()
	defer os.RemoveAll(filepath.Dir(dir))
	check(os.Mkdir(dir, 0o700))
	for name, data := range files {
		check(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	result := make(chan string, 1)
	go func() {
		debug.SetPanicOnFault(true)
		defer func() {
			if recover() != nil {
				result <- "panic"
			}
		}()
		var got log.Contents
		s, err := c.open(dir, false, &got)
		if err != nil {
			result <- "error"
			return
		}
		s.close()
		verdict := "SILENT"
		for _, want := range wanted {
			if proto.Equal(got.HardState, want.HardState) && slices.EqualFunc(got.Entries, want.Entries, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
				verdict = "whole"
			}
		}
		result <- verdict
	}()
	select {
	case r := <-result:
		return r
	case <-time.After(2 * time.Second):
		return "hang"
	}
}

// faults flips each bit of each byte that five appends changed, and then keeps each subset of the
// sectors of a sixth.
func faults(c candidate) {
	dir, want := fresh(), log.Contents{}
	s := must(c.open(dir, true, &log.Contents{}))
	time.Sleep(100 * time.Millisecond)
	empty := image(dir)
	for n := uint64(1); n <= 5; n++ {
		check(s.append(n, write(n, 1, 60)))
		check(want.Add(write(n, 1, 60)))
	}
	before, next := image(dir), want
	check(s.append(6, write(6, 1, 3000)))
	check(next.Add(write(6, 1, 3000)))
	after := image(dir)

	flips, tears := map[string]int{}, map[string]int{}
	type sector struct {
		file string
		at   int
	}
	var changed []sector
	for name, data := range before {
		old := append(empty[name], make([]byte, len(data))...)
		for bit := range 8 * len(data) {
			if data[bit/8] != old[bit/8] {
				data[bit/8] ^= 1 << (bit % 8)
				flips[outcome(c, before, want)]++
				data[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
	for name, data := range after {
		before[name] = append(before[name], make([]byte, len(data)-len(before[name]))...)
		for at := 0; at < len(data); at += 512 {
			if end := min(at+512, len(data)); !bytes.Equal(data[at:end], before[name][at:end]) && !c.late(name, at) {
				changed = append(changed, sector{name, at})
			}
		}
	}
	for kept := range 1 << len(changed) {
		torn := maps.Clone(before)
		for i, s := range changed {
			if kept&(1<<i) != 0 {
				torn[s.file] = bytes.Clone(torn[s.file])
				copy(torn[s.file][s.at:], after[s.file][s.at:min(s.at+512, len(after[s.file]))])
			}
		}
		tears[outcome(c, torn, want, next)]++
	}
	fmt.Println(c.name, "flips", flips, "tears", tears)
}
