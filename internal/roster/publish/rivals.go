package publish

// mostRivalries bounds a shard's Rivals. The oldest make way, and stay rivals for the targets at which they have met.
const mostRivalries = 1 << 12

// Rivals are the pairs of scrapers that have sent the same series, for any producer of a shard. Such two read the same targets.
// So they are held to one view of a new target too, even if its labels differ between them from the start. The zero value is ready.
type Rivals struct {
	pairs []senderPair // oldest first
	known map[senderPair]bool
}

type senderPair [2]string

func pairOf(a, b string) senderPair { return senderPair{min(a, b), max(a, b)} }

func (r *Rivals) add(p senderPair) {
	if r.known[p] {
		return
	} else if r.known == nil {
		r.known = map[senderPair]bool{}
	}
	if len(r.pairs) == mostRivalries {
		delete(r.known, r.pairs[0])
		r.pairs = r.pairs[1:]
	}
	r.pairs = append(r.pairs, p)
	r.known[p] = true
}

func (r *Rivals) has(a, b string) bool { return r.known[pairOf(a, b)] }
