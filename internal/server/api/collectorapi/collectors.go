package collectorapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// batches is never forwarded: a collector knows the other servers, and moves on by itself.
func (a *handler) batches(c *call.Call) error {
	a.hearWitness(c)
	began := time.Now()
	b := a.Node.Backend()
	if b == nil {
		return a.Explain(call.ErrStarting)
	}
	encoded, err := batch.SplitRequest(c.Body)
	if err != nil {
		return call.BadRequest("cannot read the batches: %v", err)
	}
	written, err := a.checkFormat(c, b)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	// A gateway of 0.3 says that it has turned senders away, but not which. One host may not keep the others from being declared absent.
	if strings.Contains(c.R.URL.RawQuery, "refusing") && access.GrantOf(c.R.Context()).Has(access.Write) {
		b.Store.TurnedAway()
	}
	asked := a.Clock.Now().UnixMilli()
	haste := store.Haste{Promptly: strings.Contains(c.R.URL.RawQuery, "promptly"), Eagerly: strings.Contains(c.R.URL.RawQuery, "eagerly")}
	verdicts, err := submitPermitted(c.R.Context(), b, encoded, haste)
	if err != nil {
		return a.Explain(err)
	}
	if in := b.Log.Placement(); in.Version > 0 {
		c.W.Header()[batch.TurnoverHeader] = []string{strconv.Itoa(in.Turnover())}
	}
	if b.Store.IsPressed() {
		c.W.Header()[batch.PressedHeader] = []string{"1"}
	}
	if a.judgeReceipt(c.R, b) {
		a.giveReceipt(c, b.Store.Receipt(encoded, verdicts, asked))
	}
	a.noteSkew(c, encoded, verdicts)
	a.tellTime(c)
	c.Send(http.StatusOK, call.BinaryType, batch.AppendVerdictsFor(written, nil, verdicts))
	a.submits.Observe(time.Since(began).Seconds())
	return nil
}

// holdUps takes a gateway's word on the senders that the cluster is keeping waiting.
func (a *handler) holdUps(c *call.Call) error {
	b := a.Node.Backend()
	if b == nil {
		return call.ErrStarting
	}
	const mostBytes = 32 * holdup.Most
	list := holdup.List(c.Body[:min(len(c.Body), mostBytes)])
	var reply []byte
	if gateway := c.R.URL.Query().Get(holdup.GatewayParam); gateway != "" {
		const longestName = 300
		b.HoldUps.HearGateway(strings.Clone(strings.ToValidUTF8(gateway[:min(len(gateway), longestName)], "")), list, a.Clock.Now())
		if b.HoldUps.HearsAllGateways() {
			reply = []byte(holdup.AllHeard)
		}
	} else {
		for sender := range list.All {
			b.HoldUps.Note(sender)
		}
	}
	c.Send(http.StatusOK, call.BinaryType, reply)
	return nil
}

// giveReceipt signs it, or a sender could make one up and have time named as lost for everybody.
// On an open port all count as members, and are believed without.
func (a *handler) giveReceipt(c *call.Call, receipt string) {
	if receipt == "" {
		return
	}
	if !access.GrantOf(c.R.Context()).Has(access.Member) {
		receipt += "." + a.port.Credentials.Sign(receipt)
	}
	c.W.Header()[batch.ReceiptHeader] = []string{receipt}
}

// judgeReceipt reports whether the collector's last receipts have served their purpose.
func (a *handler) judgeReceipt(r *http.Request, b *dispatch.Backend) bool {
	done := true
	shown := r.Header.Values(batch.ReceiptHeader)
	for _, signed := range shown[:min(len(shown), 2)] {
		receipt, _, _ := strings.Cut(signed, ".")
		done = b.Store.JudgeReceipt(receipt, func() bool { return a.believes(r, signed) }) && done
	}
	return done
}

func (a *handler) believes(r *http.Request, signed string) bool {
	receipt, signature, _ := strings.Cut(signed, ".")
	return access.GrantOf(r.Context()).Has(access.Member) || a.port.Credentials.MemberSigned(receipt, signature)
}

// noteCaller finds the first collector to have told all that it knows of an earlier cluster.
func (a *handler) noteCaller(r *http.Request) {
	if a.Witnessed == nil || a.Witnessed.Load() || r.Header.Get(batch.WitnessHeader) == "" {
		return
	}
	if b := a.Node.Backend(); r.Header.Get(batch.ReceiptHeader) == "" || b != nil && access.GrantOf(r.Context()).Has(access.Host) && a.judgeReceipt(r, b) {
		a.Witnessed.Store(true)
	}
}

// forOwnCluster refuses what a collector means for another cluster, whose server may have had this address.
func (a *handler) forOwnCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		a.noteCaller(r)
		meant := r.Header.Get(batch.ClusterHeader)
		if meant == "" {
			next.ServeHTTP(w, r)
			return
		}
		own := meant // A server that is starting takes nothing in any case.
		if b := a.Node.Backend(); b != nil {
			own = b.Log.History().Cluster
			w.Header()[batch.ClusterHeader] = []string{own}
			if own != meant && r.URL.Path == "/internal/v1/batches" { // This cluster may have been founded on the other's emptied disks.
				a.judgeReceipt(r, b)
			}
		}
		if own == meant {
			next.ServeHTTP(w, r)
			return
		}
		call.Classify(refusal.New(refusal.Unavailable, "this server is of the cluster %s, and not of %.64s; check the collector's --servers", own, meant)).Send(call.New(w, r), nil)
	})
}

// checkFormat returns the format that a collector writes. It fails a request whole, so that the collector keeps its samples.
func (a *handler) checkFormat(c *call.Call, b *dispatch.Backend) (written int, _ error) {
	inUse := b.InUse.Format()
	tellFormat(c, inUse)
	written, err := strconv.Atoi(c.R.Header.Get(format.Header))
	if err != nil {
		return format.OldestLive, nil
	}
	if written < format.OldestLive {
		a.oldFormat.Inc()
	}
	return written, format.CheckWriter(written, inUse)
}

func tellFormat(c *call.Call, inUse int) { c.W.Header()[format.Header] = []string{strconv.Itoa(inUse)} }

// submitPermitted refuses a request whole if its sender may submit none of it, so that a collector
// with the wrong token keeps its spool. Otherwise one foreign batch must not hold up the rest.
func submitPermitted(ctx context.Context, b *dispatch.Backend, encoded [][]byte, haste store.Haste) ([]batch.Verdict, error) {
	permitted, refused := permit(access.GrantOf(ctx), encoded)
	if len(permitted) == 0 && len(encoded) > 0 {
		return nil, call.Denied(http.StatusForbidden, refused[0])
	}
	decided, err := b.Store.SubmitWith(ctx, permitted, haste)
	if err != nil {
		return nil, b.SubmitFailed(err)
	}
	if len(permitted) == len(encoded) {
		return decided, nil
	}
	verdicts := make([]batch.Verdict, len(encoded))
	for i, why := range refused {
		if why != nil {
			verdicts[i] = batch.Verdict{Outcome: batch.Invalid, Detail: why.Error()}
		} else {
			verdicts[i], decided = decided[0], decided[1:]
		}
	}
	return verdicts, nil
}

// permit returns the batches that a sender may submit, as the log is to have them, and for each of all why it may not.
func permit(grant access.Grant, encoded [][]byte) (permitted [][]byte, refused []error) {
	permitted = make([][]byte, 0, len(encoded))
	refused = make([]error, len(encoded))
	for i, one := range encoded {
		refused[i] = maySubmit(grant, one)
		if refused[i] != nil {
			continue
		} else if !grant.Has(access.Write) {
			one = batch.Confinable(one)
			batch.Confine(one)
		}
		permitted = append(permitted, one)
	}
	return permitted, refused
}

// producerPlan sends a collector the views that can match its producer.
func (a *handler) producerPlan(c *call.Call) error {
	p := c.Params()
	b := a.Node.Backend()
	if p.Err != nil {
		return p.Err
	}
	producer := p.Get("producer")
	if err := access.GrantOf(c.R.Context()).MayWrite(producer); err != nil {
		return call.Denied(http.StatusForbidden, err)
	}
	if b == nil || !b.Control.Ready() {
		return call.ErrStarting
	}
	encoded, err := b.Store.Views(c.R.Context(), producer)
	if err != nil {
		return err
	}
	c.Send(http.StatusOK, call.BinaryType, encoded)
	return nil
}

// maySubmit needs only a batch's header: its shard refuses series that are not that producer's.
func maySubmit(g access.Grant, encoded []byte) error {
	if g.Has(access.Member) {
		return nil
	}
	h, err := batch.HeaderOf(encoded)
	switch {
	case err != nil:
		return fmt.Errorf("cannot decode batch: %w", err)
	case h.Kind == batch.Retire && h.Epoch == 0 && !g.Has(access.Admin):
		return errors.New("retiring a producer needs an admin token")
	case h.Imported && !g.Has(access.Write):
		return errors.New("importing needs the write token")
	}
	return g.MayWrite(h.Producer)
}
