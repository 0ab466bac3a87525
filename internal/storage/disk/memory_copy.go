package disk

import (
	"maps"
	"slices"
)

// SectorSize is the unit in which a disk writes. A power cut may keep any of the unsynced sectors.
const SectorSize = 512

// Random is a source of random numbers, such as a *rand.Rand.
type Random interface {
	// IntN returns a number from 0 to n-1.
	IntN(n int) int
}

// KeepNothing is the Random under which a power cut drops all that is unsynced.
type KeepNothing struct{}

// IntN implements Random.
func (KeepNothing) IntN(n int) int { return n - 1 }

// Clone returns a backup: a disk that durably holds what this one shows now. The two share their
// bytes, so it costs a pointer for each page.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	names := func(dir *inode) map[string]*inode { return dir.names }
	return &Memory{root: durableCopy(m.root, names, func(file *inode) content { return file.content.clone() })}
}

// AfterPowerCut returns the disk as a loss of power now might leave it. Each unsynced change of a
// name is kept or dropped by itself, and each unsynced sector is kept, dropped or torn. This disk
// is unchanged, so files that are still open on it cannot touch the result.
func (m *Memory) AfterPowerCut(random Random) *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	surviving := map[*inode]map[string]*inode{}
	names := func(dir *inode) map[string]*inode {
		if surviving[dir] == nil {
			surviving[dir] = maps.Clone(dir.syncedNames)
		}
		return surviving[dir]
	}
	keep := drawSurvival(random)
	for _, v := range m.moves {
		if keep() {
			v.apply(names)
		}
	}
	return &Memory{root: durableCopy(m.root, names, func(file *inode) content { return file.torn(random) })}
}

// ReleaseLocks does what the death of a process does to a disk. What it had not synced stays unsynced.
func (m *Memory) ReleaseLocks() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.root.unlock()
}

func (n *inode) unlock() {
	n.locked = false
	for _, child := range n.names {
		child.unlock()
	}
}

// durableCopy copies a tree in the order of its names, so that random draws repeat.
func durableCopy(n *inode, names func(*inode) map[string]*inode, bytes func(*inode) content) *inode {
	if !n.isDir() {
		c := bytes(n)
		return &inode{content: c, syncedContent: c.clone()}
	}
	dir, children := newDir(), names(n)
	for _, name := range slices.Sorted(maps.Keys(children)) {
		dir.names[name] = durableCopy(children[name], names, bytes)
	}
	dir.syncedNames = maps.Clone(dir.names)
	return dir
}

// drawSurvival returns a coin that keeps nothing, everything or a share. With one fair coin, a long
// write would never survive whole, nor vanish whole.
func drawSurvival(random Random) (keep func() bool) {
	eighths := []int{8, 7, 4, 0}[random.IntN(4)]
	return func() bool { return random.IntN(8) < eighths }
}

// torn returns a mix of a file's synced and present content.
func (n *inode) torn(random Random) content {
	synced, now := &n.syncedContent, &n.content
	if synced.size == now.size && slices.Equal(synced.pages, now.pages) {
		return synced.clone()
	}
	keep, result := drawSurvival(random), synced.clone()
	for i, written := range now.pages {
		old := synced.page(i)
		for at := 0; written != old && at < pageSize; at += SectorSize {
			sector := written[at:][:SectorSize]
			switch {
			case slices.Equal(sector, old[at:][:SectorSize]):
				continue
			case keep():
			case random.IntN(8) == 0:
				sector = sector[:random.IntN(SectorSize)]
			default:
				continue
			}
			result.write(sector, int64(i*pageSize+at))
		}
	}
	switch {
	case keep():
		result.resize(now.size)
	case now.size > synced.size && random.IntN(2) == 0:
		result.resize(synced.size + int64(random.IntN(int(now.size-synced.size))))
	default:
		result.resize(synced.size)
	}
	return result
}
