package receive

import (
	"hash/maphash"
	"slices"

	"vouch/internal/collector/sublist"
	"vouch/internal/wire/batch"
)

// leastSublisted is the size of a push from which its lists are kept for sublists. A sender that fills no request cuts no piece.
const leastSublisted = 400

// allowsSublists is false for OTLP, whose series a shard tells apart by the others of their batch.
func (p *push) allowsSublists() bool { return !p.isOTLP() }

func (g *piece) owner() uint64 { return maphash.Comparable(seed, g.pieceKey) }

// hashesOf returns those of the series that a piece's batch has. They last until the next call.
func (p *push) hashesOf(g *piece) []uint64 {
	p.hashes = p.hashes[:0]
	for i := range g.series {
		if s := &g.series[i]; !s.skipped {
			p.hashes = append(p.hashes, s.hash)
		}
	}
	return p.hashes
}

// lessonOf returns the note for a batch that gives its shard a list.
func (p *push) lessonOf(g *piece, digest batch.Digest) pending {
	note := pending{teaches: digest, fingerprint: g.fingerprint}
	if p.allowsSublists() && p.series >= leastSublisted && len(g.series) > 0 {
		note.list = sublist.NewList(g.owner(), digest, p.hashesOf(g))
	}
	return note
}

// addBySublists adds a piece that is mostly in lists which its shard has, if its other series are valid and one batch holds it.
// isCut says that it is likely a piece's start or end, which will not come again.
func (o *outgoing) addBySublists(p *push, g *piece, library *sublist.Library, isCut bool) bool {
	sublists := library.Find(g.owner(), p.hashesOf(g), !isCut)
	if sublists == nil {
		return false
	}
	own, valid := p.ownSeriesList(g, sublists)
	if !valid {
		return false
	}
	if mostlyComesWhole := isCut && len(own) == 0 && len(g.series) < p.series/8; !mostlyComesWhole {
		p.describeOnce(g)
	}
	b := p.newBatch(g)
	b.Samples.Sublists = sublists
	b.Samples.SeriesList = own
	if len(own) > 0 {
		b.Interval = o.intervalOf(p.dialect.labelsOf(&g.series[0]))
	}
	var note pending
	if len(own) > 0 || !isCut {
		b.Samples.Digest = b.Samples.DigestOfSublists()
		note = pending{teaches: b.Samples.Digest, fingerprint: g.fingerprint, list: sublist.NewList(g.owner(), b.Samples.Digest, p.hashes)}
	}
	note.byDigest = true
	note.sublisted = &sublisted{g.owner(), sublists}
	return o.add(p, b, note)
}

// sublisted is what a batch has taken its shard to know.
type sublisted struct {
	owner    uint64
	sublists []batch.Sublist
}

// ownSeriesList returns the labels of the series that are in no other list. They last until the next piece.
func (p *push) ownSeriesList(g *piece, sublists []batch.Sublist) (_ batch.SeriesList, valid bool) {
	if !slices.ContainsFunc(sublists, batch.Sublist.IsOwn) {
		return nil, true
	}
	p.seriesList = p.seriesList[:0]
	passed := uint32(0) // of the first sublist
	for i := range g.series {
		s := &g.series[i]
		if s.skipped {
			continue
		}
		if passed == sublists[0].Count {
			sublists = sublists[1:]
			passed = 0
		}
		passed++
		if !sublists[0].IsOwn() {
			continue
		}
		set, err := p.parser.check(p.dialect.labelsOf(s), "")
		if err != nil {
			return nil, false
		}
		p.seriesList = p.seriesList.AppendLabels(set)
	}
	return p.seriesList, true
}

// recurs reports whether a piece of just these series has lately come.
func (l *seriesLists) recurs(hashes []uint64) bool {
	var fingerprint uint64
	for _, hash := range hashes {
		fingerprint = fold(fingerprint, hash)
	}
	return l.knows(fingerprint)
}
