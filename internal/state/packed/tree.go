package packed

import (
	"bytes"
	"slices"
)

// fanOut is the most children of a node. It sets how much the first write after a Freeze copies.
const fanOut = 32

// node is a node of a B+ tree. It has either nodes or runs as children, and at least one. Nodes
// are never merged, since there is one for every few thousand records.
type node struct {
	epoch uint64
	// lows holds the first key of the first block of each child. A child holds the keys from its
	// low up to the next; the leftmost run also holds all that are smaller. Copies share lows.
	lows  [][]byte
	nodes []*node
	runs  []*run
}

func newNode(epoch uint64, nodes []*node, runs []*run) *node {
	n := &node{epoch: epoch, nodes: nodes, runs: runs, lows: make([][]byte, 0, len(nodes)+len(runs))}
	for _, child := range nodes {
		n.lows = append(n.lows, child.lows[0])
	}
	for _, child := range runs {
		n.lows = append(n.lows, child.block.low)
	}
	return n
}

// group puts children under as few new nodes as can hold them, evenly.
func group(epoch uint64, nodes []*node, runs []*run) []*node {
	total := len(nodes) + len(runs)
	parents := make([]*node, (total+fanOut-1)/fanOut)
	for i := range parents {
		from, to := i*total/len(parents), (i+1)*total/len(parents)
		if len(runs) > 0 {
			parents[i] = newNode(epoch, nil, slices.Clone(runs[from:to]))
		} else {
			parents[i] = newNode(epoch, slices.Clone(nodes[from:to]), nil)
		}
	}
	return parents
}

// rootOf joins the nodes of one level into a tree. It returns nil if there are none.
func rootOf(epoch uint64, level []*node) *node {
	for len(level) > 1 {
		level = group(epoch, level, nil)
	}
	if len(level) == 0 {
		return nil
	}
	root := level[0]
	for len(root.nodes) == 1 {
		root = root.nodes[0]
	}
	return root
}

// child returns the position of the child that holds key.
func (n *node) child(key []byte) int {
	low, high := 1, len(n.lows)-1
	if high == 0 || bytes.Compare(n.lows[high], key) <= 0 {
		return high // most new keys are the greatest
	}
	for low < high {
		if middle := (low + high) / 2; bytes.Compare(n.lows[middle], key) <= 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low - 1
}

func (n *node) runFor(key []byte) *run {
	for n.nodes != nil {
		n = n.nodes[n.child(key)]
	}
	return n.runs[n.child(key)]
}

func (n *node) before(limit []byte) (record Record, ok bool) {
	for i := n.child(limit); i >= 0 && !ok; i-- {
		if n.nodes != nil {
			record, ok = n.nodes[i].before(limit)
		} else {
			record, ok = n.runs[i].before(limit)
		}
	}
	return record, ok
}

// path leads from the root to a run. A level is added only when the root splits, which takes
// fanOut/2 times as many splits below, so twelve are never exceeded.
type path struct {
	steps [12]step
	depth int
}

type step struct {
	node  *node
	child int
}

// descend extends the path from n to the run that holds key.
func (p *path) descend(n *node, key []byte) *run {
	for {
		i := n.child(key)
		p.steps[p.depth] = step{n, i}
		p.depth++
		if n.nodes == nil {
			return n.runs[i]
		}
		n = n.nodes[i]
	}
}

// advance moves the path to the next run, or returns nil at the end.
func (p *path) advance() *run {
	for ; p.depth > 0; p.depth-- {
		s := &p.steps[p.depth-1]
		if s.child++; s.child == len(s.node.lows) {
			continue
		}
		if s.node.nodes == nil {
			return s.node.runs[s.child]
		}
		return p.descend(s.node.nodes[s.child], nil)
	}
	return nil
}

// nextLow returns the key at which the next run starts.
func (p *path) nextLow() ([]byte, bool) {
	for _, s := range slices.Backward(p.steps[:p.depth]) {
		if s.child+1 < len(s.node.lows) {
			return s.node.lows[s.child+1], true
		}
	}
	return nil, false
}

// own returns the run that holds key, having copied whatever a frozen view shares on the way.
func (m *Map) own(key []byte, p *path) *run {
	r := p.descend(m.root, key)
	if r.epoch == m.epoch {
		return r // and so are all the nodes above it
	}
	link := &m.root
	for i := range p.depth {
		s := &p.steps[i]
		if n := s.node; n.epoch != m.epoch {
			s.node = &node{m.epoch, n.lows, slices.Clone(n.nodes), slices.Clone(n.runs)}
			*link = s.node
		}
		if s.node.nodes != nil {
			link = &s.node.nodes[s.child]
		}
	}
	m.fingers = fingers{}
	owned := run{epoch: m.epoch, stamp: r.stamp, block: r.block, tail: r.tail, marks: r.marks, dead: r.dead, tally: r.tally}
	last := p.steps[p.depth-1]
	last.node.runs[last.child] = &owned
	return &owned
}

// replace puts any number of runs in the place of the one at the end of a path from own.
func (m *Map) replace(p *path, runs []*run) {
	m.fingers = fingers{}
	last := p.steps[p.depth-1]
	if len(runs) == 1 && bytes.Equal(runs[0].block.low, last.node.lows[last.child]) {
		last.node.runs[last.child] = runs[0]
		return
	}
	level := group(m.epoch, nil, slices.Replace(last.node.runs, last.child, last.child+1, runs...))
	for _, s := range slices.Backward(p.steps[:p.depth-1]) {
		if len(level) == 1 && bytes.Equal(level[0].lows[0], s.node.lows[s.child]) {
			s.node.nodes[s.child] = level[0]
			return
		}
		level = group(m.epoch, slices.Replace(s.node.nodes, s.child, s.child+1, level...), nil)
	}
	m.root = rootOf(m.epoch, level)
}
