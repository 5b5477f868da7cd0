package receive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

// counts is a number of samples.
type counts struct{ floats, histograms, exemplars int }

// refusals collects the reasons why parts of a push were not taken.
type refusals struct {
	reasons   []string
	more      int
	forbidden bool // one of them is that the sender may not write a producer

	unsaved map[pieceKey][]unsavedPart // of what has become a batch
}

const maxReasons = 20

func (r *refusals) add(format string, args ...any) {
	if len(r.reasons) == maxReasons {
		r.more++
		return
	}
	r.reasons = append(r.reasons, fmt.Sprintf(format, args...))
}

func (r *refusals) count() int { return len(r.reasons) + r.more }

func (r *result) hasSaved() bool { return r.saved.floats+r.saved.histograms > 0 }

func (r *result) isForbidden() bool { return r.forbidden && !r.hasSaved() }

// err is a 403 only if nothing was saved; see forbiddenPushes.
func (r *result) err() error {
	if len(r.reasons) == 0 {
		return nil
	}
	text := strings.Join(r.reasons, "\n")
	if r.more > 0 {
		text += fmt.Sprintf("\nand %d more", r.more)
	}
	status := http.StatusBadRequest
	if r.isForbidden() {
		status = http.StatusForbidden
	}
	// Prometheus 2 logs only the first line of a reply, so that must have a reason.
	return statusError{status, fmt.Errorf("these were not taken, and the rest is saved: %s", text), r.hasSaved(), r.rejectedPoints}
}

// forward saves a push. While it waits it holds only the compressed body and the batches: if a
// shard lacks a series list, the body is decoded again.
func (r *receiver) forward(ctx context.Context, proto protocol, body []byte, held *reservation) (counts, error) {
	out, err := r.prepareFirst(ctx, proto, body)
	if err != nil {
		return counts{}, err
	}
	defer out.release()
	first := out.decoded
	r.noteServed(ctx, out.batches)
	r.beginWaiting(ctx, out)
	defer r.endWaiting(out)
	result := result{refusals: out.refusals, since: time.Now()}
	if out.newest > 0 && len(out.batches) > 0 {
		r.cluster.Clock().NotePush(out.newest)
		var done func(saved bool)
		ctx, done = r.awaitTurn(ctx, out, pushOverhead+len(body)+out.bytes)
		defer func() { done(result.decided) }()
	}
	if err := r.sendAll(ctx, out, held, &result); err != nil {
		return result.saved, err
	}
	if forgotten := result.forgotten; forgotten != nil {
		if out, err = r.prepare(ctx, proto, body, pass{only: forgotten}); err != nil {
			return result.saved, err
		}
		if err := r.sendAll(ctx, out, held, &result); err != nil {
			return result.saved, err
		}
	}
	result.decided = true
	if dropped := first.exemplars - result.saved.exemplars; dropped > 0 && proto.countsExemplars {
		result.add("%d exemplars: their series are refused, or they are invalid, too long or too many", dropped)
	}
	if proto.countsPoints && result.count() > 0 && result.hasSaved() {
		if result.rejectedPoints, err = r.rejectedPoints(ctx, proto, body, first, &result); err != nil {
			return result.saved, err
		}
	}
	if !access.GrantOf(ctx).Has(access.Write) && r.forbidden.isStuck(originOf(ctx), body, &result, time.Now()) {
		result.forbidden = false
	}
	return result.saved, result.err()
}

// awaitTurn is backlogs.await for any push.
//
// A sender of many hosts takes no turn. Each queue of a Prometheus has one push under way, with a second or so of its samples,
// so it gains only while acks come sooner than that. Any wait here would put it further behind.
func (r *receiver) awaitTurn(ctx context.Context, out *outgoing, bytes int) (sending context.Context, done func(saved bool)) {
	const longestFilling = 6000 // a little more than a Prometheus lets a request fill
	now := r.cluster.Clock().Now().UnixMilli()
	mayHaveMore := now > out.newest+longestFilling
	switch several := out.hasSeveralHosts(); {
	case several && mayHaveMore:
		return uplink.AsBacklog(ctx), func(bool) {}
	case several:
		return uplink.AsQueued(ctx), func(bool) {}
	case mayHaveMore:
		ctx = uplink.AsQueued(ctx)
	}
	out.inLine.Store(true)
	defer out.inLine.Store(false)
	return r.backlogs.await(ctx, out.batches[0].producer, now, out.newest, bytes)
}

// A pass is one decoding of a push. The zero value is the first. Any other gives every batch its series list.
type pass struct {
	only    map[pieceKey]bool // the pieces to send again, in any stream
	recount *recount          // takes the batches, and nothing is sent
}

// prepareFirst refuses series as not a team's only by a definition that is confirmed.
func (r *receiver) prepareFirst(ctx context.Context, proto protocol, body []byte) (*outgoing, error) {
	for isAgain := false; ; isAgain = true {
		out, err := r.prepare(ctx, proto, body, pass{})
		if err != nil || out.decoded.refusedFor == nil {
			return out, err
		}
		t, foreign := out.decoded.refusedFor, out.decoded.foreign
		stands, err := r.confirmTeam(ctx, t)
		if stands {
			if foreign > 0 {
				r.noteForeign(t, foreign)
			}
			return out, nil
		}
		out.release()
		if err != nil || isAgain {
			r.heldUp(ctx, 0, false)
			return nil, unconfirmedTeam(t)
		}
	}
}

// prepare turns a push into batches.
func (r *receiver) prepare(ctx context.Context, proto protocol, body []byte, this pass) (*outgoing, error) {
	isFirst := this.only == nil && this.recount == nil
	label := r.cluster.ProducerLabel()
	if label == "" || r.cluster.Founded() < 0 { // Both decide a series' labels.
		return nil, errNotReady
	}
	sender, err := r.admitTeam(ctx, !isFirst)
	if err != nil {
		r.heldUp(ctx, 0, false)
		return nil, err
	}
	if r.seriesLists.age(r.cluster.Clock().Now().UnixMilli()) {
		r.library.Sweep(r.seriesLists.recurs)
	}
	p, err := r.decoders.acquire(ctx, len(body))
	if err != nil {
		return nil, err
	}
	defer r.decoders.release(p)
	p.reset(label, r.currentSettings())
	p.origin = originOf(ctx)
	p.lists = r.seriesLists
	p.room = &r.decoders.room
	p.recount = this.recount
	p.shapes = nil
	if isFirst && sender == nil {
		p.shapes = &r.shapes
	}
	if err := proto.decode(p, body); err != nil {
		if _, ok := errors.AsType[statusError](err); !ok {
			err = errorf(http.StatusBadRequest, "nothing was taken: cannot decode the push: %w", err)
		}
		return nil, err
	}
	found := decoded{exemplars: p.exemplars, untranslated: p.pointCounter.sent - p.pointCounter.translated, refusals: p.refusals.count()}
	sent := p.pieces
	p.team = ""
	if sender != nil {
		p.team = sender.Selector
		if access.GrantOf(ctx).IsTenant {
			p.labelFor(sender.Team)
		}
		found.foreign = p.confineToTeam(sender, !isFirst, r.cluster.Clock().Now().UnixMilli())
		if p.refusals.forbidden {
			found.refusedFor = sender
		}
	} else {
		p.confine(access.GrantOf(ctx))
	}
	out := outgoings.Get().(*outgoing)
	out.intervals = &r.intervals
	out.refusals = p.refusals
	out.decoded = found
	if len(p.samples.Times) > 0 {
		out.oldest, out.newest = slices.Min(p.samples.Times), slices.Max(p.samples.Times)
	}
	confined := !access.GrantOf(ctx).Has(access.Write) // to one host, and then it says nothing about others
	if !confined {
		r.intervals.watch(p, r.cluster.Clock().Now().UnixMilli())
	}
	if isFirst {
		r.seriesLists.recognize(p.pieces)
	}
	isStranger := isFirst && r.strangers.mayOffer(p, &r.library, r.cluster.Clock().Now().UnixMilli())
	for i := range p.pieces {
		g := &p.pieces[i]
		if this.only != nil && !this.only[g.inAnyStream()] {
			continue
		}
		if !g.isKnown() {
			p.firsts = emptied(p.firsts)
			if g.chainRepeats(p.firsts) && isFirst { // It may be several scrapes of a piece that is known.
				r.seriesLists.recognize(p.pieces[i : i+1])
			}
		}
		isCut := len(p.pieces) > 1 && (i == 0 || i == len(p.pieces)-1)
		switch {
		case g.isKnown() && out.addByDigest(p, g):
		case !g.isKnown() && isStranger && !isCut:
			out.addWithSeriesList(p, g, true)
		case !g.isKnown() && isFirst && p.allowsSublists() && out.addBySublists(p, g, &r.library, isCut):
		default:
			out.addWithSeriesList(p, g, false)
		}
	}
	for i := 0; confined && i < len(out.encoded); i++ { // The servers see only the gateway's token.
		batch.Confine(out.encoded[i])
	}
	if sender != nil && isFirst { // These are the gateway's own word.
		out.addForeignTurns(p, sent)
	}
	return out, nil
}

// currentSettings changes no labels under the dashboards of a cluster from before DefaultInstanceFrom.
func (r *receiver) currentSettings() Settings {
	const firstWithFallback = 6
	settings := r.settings
	if settings.InstanceFrom == nil && r.cluster.Founded() >= firstWithFallback {
		settings.InstanceFrom = DefaultInstanceFrom
	}
	return settings
}

// A result sums up the verdicts on a push.
type result struct {
	refusals
	since     time.Time // the push has waited
	saved     counts
	decided   bool              // nothing has to be sent again
	forgotten map[pieceKey]bool // pieces whose shards asked for their series lists

	rejectedPoints int // of OTLP, once it is decided
}

// send tries some of a push's batches once. With an error, it returns those whose verdicts say to send them again.
func (r *receiver) send(ctx context.Context, out *outgoing, these shipment, result *result) (left shipment, _ error) {
	began := time.Now()
	verdicts, err := r.convoys.send(ctx, out, these.encoded)
	defer func() {
		r.backlogs.sent(r.cluster.Clock().Now().UnixMilli(), time.Since(began), err != nil && ctx.Err() == nil)
		if err != nil {
			r.heldUp(ctx, out.newest, r.othersWait(ctx, out, verdicts))
		} else if r.isHeldBack(ctx, out, time.Since(began)) {
			r.heldUp(ctx, out.newest, true)
		}
	}()
	if err != nil {
		return left, fmt.Errorf("cannot tell whether the push was saved; send it again: %w", err)
	}
	offered, lacked := 0, 0
	for i, v := range verdicts {
		b := these.batches[i]
		if b.offered {
			offered++
		}
		switch {
		case v.Outcome == batch.Saved:
			result.countSaved(these.encoded[i], b, v)
			if b.teaches != (batch.Digest{}) {
				r.seriesLists.remember(b.fingerprint, b.teaches)
			}
			if b.list != nil {
				r.library.Add(b.list)
			}
		case v.Outcome == batch.Invalid:
			result.noteUnsaved(b, "")
			result.add("all %d samples of producer %.200q: %s", b.floats+b.histograms, b.producer, v.Detail)
		case v.Outcome == batch.UnknownSeriesList && b.byDigest:
			if result.forgotten == nil {
				result.forgotten = map[pieceKey]bool{}
			}
			result.forgotten[b.inAnyStream()] = true
			if b.offered {
				lacked++
			} else if b.sublisted != nil {
				r.library.Forget(b.sublisted.owner, b.sublisted.sublists)
			}
		case v.Outcome == batch.Busy:
			left.add(these.encoded[i], b)
			err = errorf(http.StatusTooManyRequests, "the cluster is busy, and producer %.200q is sending more than usual; send the push again later", b.producer)
		default:
			left.add(these.encoded[i], b)
			err = fmt.Errorf("cannot tell whether the samples of producer %.200q were saved; send the push again", b.producer)
		}
	}
	r.strangers.noteOffer(originOf(ctx), offered, lacked, r.cluster.Clock().Now().UnixMilli())
	return left, err
}

// othersWait reports whether the cluster's refusals hold up a sender of several hosts. It sends nothing else until
// it gets through, so all of them fall silent, though their shards may have refused few of them, or none.
func (r *receiver) othersWait(ctx context.Context, out *outgoing, verdicts []batch.Verdict) bool {
	if !slices.ContainsFunc(verdicts, func(v batch.Verdict) bool { return v.Outcome == batch.Busy }) || !access.GrantOf(ctx).Has(access.Write) {
		return false
	}
	now := time.Since(r.started)
	for _, b := range out.batches {
		r.tooBusyFor.Refuse(batch.HostOf(b.producer), now)
	}
	return r.tooBusyFor.Several(now)
}

func (r *result) countSaved(encoded []byte, b pending, v batch.Verdict) {
	r.saved.exemplars += b.exemplars
	r.saved.floats += b.floats
	r.saved.histograms += b.histograms
	if v.Refused == 0 {
		return
	}
	histograms := refusedHistograms(encoded, b, v)
	r.saved.floats -= v.Refused - histograms
	r.saved.histograms -= histograms
	r.noteUnsaved(b, v.RefusedAt)
	r.add("%d samples of producer %.200q: %s", v.Refused, b.producer, v.Detail)
}

// refusedHistograms counts those among the samples that a verdict refuses.
func refusedHistograms(encoded []byte, b pending, v batch.Verdict) (n int) {
	var sent batch.Batch
	if isMixed := b.floats > 0 && b.histograms > 0; !isMixed || sent.Decode(encoded) != nil {
		return max(0, v.Refused-b.floats)
	}
	for place, h := range sent.Samples.Histograms {
		if h != nil && v.RefusedAt.Has(place) {
			n++
		}
	}
	return n
}

func (r *refusals) noteUnsaved(b pending, refused batch.SampleSet) {
	if r.unsaved == nil {
		r.unsaved = map[pieceKey][]unsavedPart{}
	}
	r.unsaved[b.pieceKey] = append(r.unsaved[b.pieceKey], unsavedPart{b.first, b.floats + b.histograms, refused})
}
