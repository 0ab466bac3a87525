package tally

import (
	"hash/maphash"

	"github.com/tidewell-grid/keelson/engine/internal/points"
)

// groupTag is a tag of a row group, with what has been worked out for the entries of its dictionary.
type groupTag struct {
	points.Tag
	factor uint64
	// hashes holds zero for those that are unknown.
	hashes []uint64
	// numbers holds each one's in the dictionary of an index, under the stamp of the look-up that found it.
	numbers []uint64
}

func (t *groupTag) reset(tag points.Tag) {
	t.Tag, t.factor = tag, factorOf(tag.Name)
	t.hashes, t.numbers = points.Resize(t.hashes, len(tag.Values)), points.Resize(t.numbers, len(tag.Values))
	clear(t.hashes)
	clear(t.numbers)
}

func factorOf(name string) uint64 { return maphash.String(seed, name) | 1 }

// hash returns a term of the sum that is the hash of a row's slot. So that is the same however a file stores its tags.
func (t *groupTag) hash(row uint32) uint64 {
	hash := &t.hashes[t.Of[row]]
	if *hash != 0 {
		return *hash
	}
	switch value := t.Values[t.Of[row]]; {
	case t.Name == restName:
		for name, value := range points.Series(value).Tags() {
			*hash += factorOf(name) * maphash.String(seed, value)
		}
	case value != "":
		*hash = t.factor * maphash.String(seed, value)
	}
	return *hash
}

func (g *group) hash(row uint32) (sum uint64) {
	for i := range g.tags {
		sum += g.tags[i].hash(row)
	}
	return sum ^ sum<<32
}

// agrees reports whether a row has the value of a number. The two are compared as text only once.
func (t *groupTag) agrees(row uint32, c *column, number uint32, stamp uint64) bool {
	known := &t.numbers[t.Of[row]]
	if *known>>32<<32 != stamp && c.value(number) == t.Values[t.Of[row]] {
		*known = stamp | uint64(number)
	}
	return *known == stamp|uint64(number)
}

// agree returns how many slots of a block have the values of its rows.
func (t *groupTag) agree(c *column, b block, stamp uint64) (done uint32) {
	for done < b.count && t.agrees(b.from+done*b.each, c, c.of[b.slot+done], stamp) {
		rest := b.skip(done + 1)
		done += 1 + t.agreeByNumber(c.of[rest.slot:][:rest.count], rest, stamp)
	}
	return done
}

// agreeByNumber has no call in its loop, so that all of it stays in registers.
//
//go:noinline
func (t *groupTag) agreeByNumber(of []uint32, b block, stamp uint64) uint32 {
	entries, numbers, row := t.Of, t.numbers, b.from
	for i, number := range of {
		if numbers[entries[row]] != stamp|uint64(number) {
			return uint32(i)
		}
		row += b.each
	}
	return uint32(len(of))
}

// lookUp gives the rows of one section their slots.
type lookUp struct {
	*index
	group *group
	// grown is called whenever the index has taken more memory. It is nil while only the read lock is held.
	grown func() error
	// tags has one for each column of the index.
	tags  []*groupTag
	stamp uint64
	// guesses has the slots that some of the coming rows probably have. It lies in room.
	guesses []block
	room    [32]block
	// lone holds the values of one series whose tags do not all have a column.
	lone []groupTag
}

// assign turns a section's rows into blocks of slots. It checks the size as it goes: a row group's series, spelled
// out, can be thousands of times its size.
func (l *lookUp) assign(s *section, grown func() error) error {
	l.index, l.grown = s.index, nil
	l.mu.RLock()
	done, err := l.cut(s)
	l.mu.RUnlock()
	if done {
		return err
	}
	l.grown = grown
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.publish()
	_, err = l.cut(s)
	return err
}

// cut reports false if it would have to change the index, and may not.
func (l *lookUp) cut(s *section) (done bool, err error) {
	s.blocks = s.blocks[:0]
	if !l.bind() {
		if l.grown == nil {
			return false, nil
		}
		return true, l.cutSpelled(s)
	}
	l.guesses = nil
	next, jumps := uint32(0), 0 // So many look-ups in turn have found only a series or two.
	for i, b := range s.rows {
		for began := b.from; b.count > 0; {
			b.slot = next
			guessed := len(l.guesses) > 0 && l.guesses[0].from == b.from
			if guessed {
				b.slot = l.guesses[0].slot
			}
			count := l.follow(b)
			if count == 0 && !guessed && (b.from == began || jumps > 1) {
				l.guessAhead(b, s.rows[i+1:], jumps > 1)
				continue
			}
			if count == 0 {
				slot, found, err := l.slotOf(b.from, l.group.hash(b.from))
				if !found {
					return err != nil, err
				}
				b.slot, count = slot, 1
			}
			if b.slot == next && b.from != began {
				s.blocks[len(s.blocks)-1].count += count
			} else {
				s.blocks = append(s.blocks, b.first(count))
			}
			if jumps++; count > 2 {
				jumps = 0
			}
			for len(l.guesses) > 0 && l.guesses[0].from-b.from < count*b.each {
				l.guesses = l.guesses[1:]
			}
			b, next = b.skip(count), b.slot+count
		}
	}
	return true, nil
}

// guessAhead looks up the first series of the next few blocks together, or else each of their series.
func (l *lookUp) guessAhead(b block, later []block, each bool) {
	hashes := make([]uint64, 0, len(l.room))
	for l.guesses = l.room[:0]; len(hashes) < len(l.room) && b.count > 0; {
		if b.slot = 0; each {
			l.guesses = append(l.guesses, b.first(1))
		} else {
			l.guesses = append(l.guesses, b)
		}
		hashes = append(hashes, l.group.hash(b.from))
		if b = b.skip(l.guesses[len(hashes)-1].count); b.count == 0 && len(later) > 0 {
			b, later = later[0], later[1:]
		}
	}
	l.guess(l.guesses, hashes)
}

// bind pairs each column with a tag of the group. It reports false unless each of those has a column.
func (l *lookUp) bind() bool {
	g := l.group
	l.tags, l.stamp = l.tags[:0], l.stamp+1<<32
	if g.Whole() {
		return false
	}
	for i := range g.tags {
		position := l.position(g.tags[i].Name)
		if position < 0 && l.grown != nil {
			position = l.admit(g.tags[i].Name, mostColumns)
		}
		if position < 0 || l.columns[position].name == restName {
			return false
		}
		l.tags = append(l.tags, make([]*groupTag, max(position+1-len(l.tags), 0))...)
		l.tags[position] = &g.tags[i]
	}
	l.tags = append(l.tags, make([]*groupTag, len(l.columns)-len(l.tags))...)
	for i := range l.tags {
		if l.tags[i] == nil {
			l.tags[i] = g.absentTag()
		}
	}
	return true
}

// has reports whether a slot is that of a row.
func (l *lookUp) has(slot, row uint32) bool {
	for i, tag := range l.tags {
		if c := &l.columns[i]; !tag.agrees(row, c, c.of[slot], l.stamp) {
			return false
		}
	}
	return true
}

// follow returns how many of a block's slots are those of its rows. Its steps grow, so that a miss costs little.
func (l *lookUp) follow(b block) (count uint32) {
	const firstSteps, growth = 3, 16
	most := min(b.count, l.length-b.slot)
	for ; count < min(most, firstSteps); count++ {
		if !l.has(b.slot+count, b.from+count*b.each) {
			return count
		}
	}
	for count < most {
		some := b.skip(count).first(min(growth*count, most-count))
		wanted := some.count
		for i, tag := range l.tags {
			some.count = tag.agree(&l.columns[i], some, l.stamp)
		}
		if count += some.count; some.count < wanted {
			break
		}
	}
	return count
}

// slotOf returns that of a row, which it adds if it is new and the index may change.
func (l *lookUp) slotOf(row uint32, hash uint64) (slot uint32, found bool, err error) {
	slot, found = l.slots.find(hash, func(slot uint32) bool { return l.has(slot, row) })
	if found || l.grown == nil {
		return slot, found, nil
	}
	mayGrow := false
	for i, tag := range l.tags {
		c, entry := &l.columns[i], tag.Of[row]
		if tag.numbers[entry]>>32<<32 != l.stamp {
			tag.numbers[entry], mayGrow = l.stamp|uint64(c.number(tag.Values[entry])), true
		}
		c.of = append(withRoom(c.of), uint32(tag.numbers[entry]))
	}
	l.slots.add(hash, l.length)
	if l.length++; (mayGrow || l.length%pageSlots == 0) && l.publish() && l.length > 1 {
		err = l.grown()
	}
	return l.length - 1, err == nil, err
}

// cutSpelled is cut for a group whose tags are sparse or many. It takes the series apart one by one.
func (l *lookUp) cutSpelled(s *section) error {
	for p := range (&Cells{blocks: s.rows}).Pieces() {
		l.bindLone(p.From)
		slot, _, err := l.slotOf(0, l.group.hash(p.From))
		if err != nil {
			return err
		}
		s.blocks = appendPiece(s.blocks, Piece{slot, p.From, p.To})
	}
	return nil
}

// bindLone pairs each column with a tag whose only row has the value of one of the group's.
func (l *lookUp) bindLone(row uint32) {
	var values [mostColumns + 2]string // with the rest and the window
	var rest []byte
	place := func(name, value string) {
		if i := l.admit(name, mostSparseColumns); l.columns[i].name == name {
			values[i] = value
		} else {
			rest = appendTag(rest, name, value)
		}
	}
	for i := range l.group.tags {
		switch tag := &l.group.tags[i]; {
		case tag.Name == restName:
			for name, value := range points.Series(tag.Values[tag.Of[row]]).Tags() {
				place(name, value)
			}
		case tag.Values[tag.Of[row]] != "":
			place(tag.Name, tag.Values[tag.Of[row]])
		}
	}
	if len(rest) > 0 {
		values[l.position(restName)] = string(rest)
	}
	l.lone, l.tags = points.Resize(l.lone, len(l.columns)), l.tags[:0]
	for i := range l.lone {
		tag := &l.lone[i]
		tag.Values, tag.Of, tag.numbers = append(tag.Values[:0], values[i]), append(tag.Of[:0], 0), append(tag.numbers[:0], 0)
		l.tags = append(l.tags, tag)
	}
}
