package sources

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// Scopes says, by column, which OTLP scope each of a producer's series belongs to. It is nil for a producer that has none.
type Scopes []owner

// An owner is the scope that has a series. Its numbers are hashes, and 0 stands for none.
type owner struct {
	library, version uint32
	resource         batch.Stream
	former           uint32 // the version from which this one took the series over, within one resource,
	formerUntil      int64  // and the time of that one's last sample
}

func hashOf(text string) uint32 { return uint32(xxhash.Sum64String(text)) | 1 }

// A Producer has the series that are already known.
type Producer interface {
	Find(labels.Labels) (column int32, found bool)
	// Newest returns the time of a series' newest sample.
	Newest(column int32) int64
	// CountAfter counts a series' samples in the Reach after a time.
	CountAfter(column int32, t int64) int
	Label(column int32, name string) string
}

// A Separation is what Scopes has decided about a batch's series.
type Separation struct {
	claims map[int]owner // by place in the batch
	// Mixed has, by column, the times in which a series turns out to have had two scopes' samples.
	Mixed map[int32]batch.Span
	// Unsettled says that a list of series may now have other columns than it has had, so none should be remembered.
	Unsettled bool
}

// Separate takes batch.ScopeLabel off the names of a batch's series. Those that another scope has get labels that tell them apart.
func (s Scopes) Separate(p Producer, b *batch.Batch, names []labels.Labels) Separation {
	var result Separation
	var taken map[labels.Labels]bool // the names that some scope of the batch writes
	var contenders []contender
	versions := map[uint32][]string{} // by library; see labelledVersions
	for place, name := range names {
		scope, plain, scoped := batch.CutScope(name)
		if !scoped {
			continue
		} else if taken == nil {
			taken = map[labels.Labels]bool{}
			result.claims = map[int]owner{}
			result.Mixed = map[int32]batch.Span{}
		}
		c := contender{place: place, scope: scope, wanted: plain, labelled: scope.Label(plain)}
		c.owner = owner{library: hashOf(scope.Name + "\xff" + scope.ID), version: hashOf(scope.Version), resource: b.Stream}
		column, known := p.Find(plain)
		if apart, found := p.Find(c.labelled); found {
			c.wanted, column, known = c.labelled, apart, true
			if further, found := p.Find(scope.Label(c.labelled)); found {
				c.wanted, column = scope.Label(c.labelled), further
			}
		} else if known && s.at(column).library != c.library {
			for _, scope.Version = range s.labelledVersions(p, c.library, versions) {
				if earlier, found := p.Find(scope.Label(plain)); found {
					c.wanted, column = scope.Label(plain), earlier
				}
			}
		}
		names[place] = c.wanted
		if known && s.at(column).is(c.owner) {
			taken[c.wanted] = true
			result.claims[place] = s.at(column).in(b.Stream)
		} else {
			contenders = append(contenders, c)
		}
	}
	for _, c := range contenders {
		if !taken[c.wanted] && s.contend(p, b, c, &result) {
			taken[c.wanted] = true
			continue
		}
		if column, known := p.Find(c.labelled); known && !s.at(column).is(c.owner) { // A later version has taken that over.
			c.labelled = c.scope.Label(c.labelled)
		}
		names[c.place], result.claims[c.place] = c.labelled, c.owner
	}
	return result
}

// labelledVersions returns those in the labels of a library's series, and remembers them. Each is the version that its series began with.
func (s Scopes) labelledVersions(p Producer, library uint32, found map[uint32][]string) []string {
	versions, known := found[library]
	for column := 0; !known && column < len(s); column++ {
		if s[column].library != library {
			continue
		} else if version := p.Label(int32(column), batch.ScopeVersionLabel); !slices.Contains(versions, version) {
			versions = append(versions, version)
		}
	}
	found[library] = versions
	return versions
}

// A contender is a series of a batch whose scope has not had it before, or no longer has it.
type contender struct {
	owner
	place    int
	scope    batch.Scope
	wanted   labels.Labels // the plain name or, if another library has that, the one that this library has had
	labelled labels.Labels
}

// contend reports whether a scope may write a series under the name that it wants. It may if nobody has, or if it is a library's next version.
func (s Scopes) contend(p Producer, b *batch.Batch, c contender, result *Separation) bool {
	column, known := p.Find(c.wanted)
	if !known || s.at(column).library == 0 {
		result.claims[c.place] = c.owner
		return true
	}
	present := s.at(column)
	newest := newestOf(&b.Samples, c.place)
	returns := c.version == present.former && c.resource == present.resource
	switch {
	case c.library != present.library:
		return false
	case returns && present.formerUntil < newest && newest <= present.formerUntil+Reach &&
		(newest <= p.Newest(column) || p.CountAfter(column, present.formerUntil) < 2): // It was no upgrade: they take turns.
		result.Mixed[column] = batch.Span{From: present.formerUntil, To: max(newest, p.Newest(column))}
		return false
	case newest <= p.Newest(column): // The version before may send a request again, or late.
		result.Unsettled = true
		return returns || c.resource != present.resource
	case c.resource == present.resource:
		c.former = present.version
		c.formerUntil = p.Newest(column)
	}
	if returns { // It may be a rollback, or a slow sender's turn.
		result.Mixed[column] = batch.Span{From: p.Newest(column), To: newest}
	}
	result.claims[c.place] = c.owner
	result.Unsettled = true
	return true
}

func newestOf(samples *batch.Samples, place int) int64 {
	newest := batch.Never
	from, to := samples.Bounds(place)
	for _, t := range samples.Times[from:to] {
		newest = max(newest, t)
	}
	return newest
}

func (s Scopes) at(column int32) owner {
	if int(column) >= len(s) {
		return owner{}
	}
	return s[column]
}

func (o owner) is(other owner) bool { return o.library == other.library && o.version == other.version }

func (o owner) in(resource batch.Stream) owner {
	o.resource = resource
	return o
}

// Adopt follows Separate, once the batch's series have their columns. One that was refused has -1.
func (s *Scopes) Adopt(decided Separation, columns []int32) {
	for place, claim := range decided.claims {
		if column := int(columns[place]); column >= 0 {
			*s = append(*s, make(Scopes, max(0, column+1-len(*s)))...)
			(*s)[column] = claim
		}
	}
}

// Renumbered leaves out each column whose new place is negative.
func (s Scopes) Renumbered(places []int32) (kept Scopes) {
	for column, o := range s {
		if places[column] >= 0 {
			kept = append(kept, o)
		}
	}
	return kept
}
