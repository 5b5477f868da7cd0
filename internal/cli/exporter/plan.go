package exporter

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/cut"
	"vouch/internal/wire/apiv1"
)

// mostAhead is how far in the future a sample may be, in milliseconds.
const mostAhead = 60_000

// A Prometheus keeps up to headLength in its log, and cuts its blocks from that at multiples of headBlock.
const headLength, headBlock = 3 * 3600_000, 2 * 3600_000

// A Job says what to export.
type Job struct {
	Matchers []*labels.Matcher
	// From and Until are both included. If nil, they are the oldest sample that is kept and the start of the export.
	From, Until *int64
	BlockLength time.Duration
}

// selector is the same however the matchers were written.
func (j Job) selector() string {
	var each []string
	for _, m := range j.Matchers {
		each = append(each, m.String())
	}
	slices.Sort(each)
	return "{" + strings.Join(each, ", ") + "}"
}

// A plan is a job as its first run has fixed it.
type plan struct {
	Arguments string `json:"arguments"`
	origin
	From        int64 `json:"from"`
	To          int64 `json:"to"`
	BlockLength int64 `json:"block_length"`
	// Recent is the time from which on blocks also end where a Prometheus cuts its head, or zero. That merges a block with any of its own that
	// it overlaps, and at its next start discards all in its log that precedes the merged block's end.
	Recent int64 `json:"recent,omitzero"`
	// Beyond has the times that were asked for, and that the cluster no longer had or had yet to have.
	Beyond []apiv1.Gap `json:"beyond,omitempty"`
}

// An origin is where samples are from. The same server may later speak for another, and another server for the same.
type origin struct {
	History uint64 `json:"history,string"`
	Within  string `json:"within,omitempty"` // a team's selector
}

func originOf(g apiv1.Gaps) origin {
	c, _ := cut.ParseAny(g.Cut) // A cut that this build cannot read differs from any that it could.
	return origin{c.History, g.Within}
}

// differs returns an error unless samples from another origin may join those from this one.
func (o origin) differs(other origin) error {
	switch {
	case o.History != other.History:
		return errors.New("the export was begun from another cluster, or before this one was restored or recovered; give a new folder")
	case o.Within != other.Within:
		return fmt.Errorf("the export was begun with credentials that see %s, and these see %s; use those, or give a new folder",
			cmp.Or(o.Within, "all series"), cmp.Or(other.Within, "all series"))
	}
	return nil
}

// arguments are as one would type them.
func (j Job) arguments() string {
	text := fmt.Sprintf("--match '%s' --block-length %s", j.selector(), model.Duration(j.BlockLength))
	if j.From != nil {
		text += " --from " + TimeText(*j.From)
	}
	if j.Until != nil {
		text += " --until " + TimeText(*j.Until)
	}
	return text
}

// TimeText has all of a time's milliseconds.
func TimeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339Nano) }

// planAt takes what the cluster says now.
func (j Job) planAt(now apiv1.Gaps) *plan {
	p := &plan{Arguments: j.arguments(), origin: originOf(now), From: max(now.Earliest, now.KeptFrom), To: now.Taken, BlockLength: j.BlockLength.Milliseconds()}
	p.Recent = (now.Taken - headLength) / headBlock * headBlock
	if j.Until != nil {
		p.To = min(*j.Until, now.Taken+mostAhead)
		if p.To < *j.Until {
			p.Beyond = append(p.Beyond, apiv1.Gap{From: p.To + 1, To: *j.Until, Why: whyToCome})
		}
	}
	if j.From != nil {
		p.From = max(*j.From, now.Earliest)
		if last := min(p.From-1, p.To); *j.From <= last {
			p.Beyond = append(p.Beyond, expired(*j.From, last, now.KeptFrom)...)
		}
	}
	return p
}

const whyToCome = "the samples of that time had yet to arrive"

// expired returns the part of a time that the retention has taken, if any.
func expired(from, to, keptFrom int64) []apiv1.Gap {
	if keptFrom == 0 || keptFrom <= from {
		return nil
	}
	return []apiv1.Gap{{From: from, To: min(to, keptFrom-1), Why: "that time is beyond the retention"}}
}

// periods yields the first and the last time of each block. They end where Prometheus's would, counted from 1970.
func (p *plan) periods() iter.Seq2[int64, int64] {
	return func(yield func(int64, int64) bool) {
		for from := p.From; from <= p.To; {
			next := (from/p.BlockLength + 1) * p.BlockLength
			if p.Recent != 0 {
				next = min(next, max(p.Recent, (from/headBlock+1)*headBlock))
			}
			if !yield(from, min(next-1, p.To)) {
				return
			}
			from = next
		}
	}
}
