package api

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"vouch/internal/storage/store"
	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
	"vouch/internal/wire/holdup"
	"vouch/internal/wire/refusal"
)

// batches is never forwarded: a collector knows the other servers, and moves on by itself.
func (a *API) batches(c *call) error {
	a.hearWitness(c)
	began, b := time.Now(), a.Node.Backend()
	if b == nil {
		return errStarting
	}
	encoded, err := batch.SplitRequest(c.body)
	if err != nil {
		return badRequest("cannot read the batches: %v", err)
	}
	written, err := a.checkFormat(c)
	if err != nil {
		return refusal.New(refusal.Unavailable, "%v", err)
	}
	// A gateway of 0.3 says that it has turned senders away, but not which. One host may not keep the others from being declared absent.
	if strings.Contains(c.r.URL.RawQuery, "refusing") && access.GrantOf(c.r.Context()).Has(access.Write) {
		b.Store.TurnedAway()
	}
	asked := a.Clock.Now().UnixMilli()
	verdicts, err := submitPermitted(c.r.Context(), b, encoded, strings.Contains(c.r.URL.RawQuery, "promptly"))
	if err != nil {
		return a.explain(err)
	}
	if in := b.Log.Placement(); in.Version > 0 {
		c.w.Header()[batch.TurnoverHeader] = []string{strconv.Itoa(in.Turnover())}
	}
	if a.judgeReceipt(c.r, b) {
		a.giveReceipt(c, b.Store.Receipt(encoded, verdicts, asked))
	}
	a.noteSkew(c, encoded, verdicts)
	a.tellTime(c)
	appendVerdicts := batch.AppendVerdicts
	if written < format.Current {
		appendVerdicts = batch.AppendOldVerdicts
	}
	c.send(http.StatusOK, binaryType, appendVerdicts(nil, verdicts))
	a.metrics.batches.Observe(time.Since(began).Seconds())
	return nil
}

// holdUps takes a gateway's word on the senders that the cluster is keeping waiting.
func (a *API) holdUps(c *call) error {
	b := a.Node.Backend()
	if b == nil {
		return errStarting
	}
	const mostBytes = 32 * holdup.Most
	for sender := range holdup.List(c.body[:min(len(c.body), mostBytes)]).All {
		b.HoldUps.Note(sender)
	}
	c.send(http.StatusOK, binaryType, nil)
	return nil
}

// giveReceipt signs that of a host, which could otherwise make one up and have time named as lost for everybody.
// Whoever may write anything is believed without.
func (a *API) giveReceipt(c *call, receipt string) {
	if receipt == "" {
		return
	}
	if !access.GrantOf(c.r.Context()).Has(access.Write) {
		receipt += "." + a.Port.Credentials.Sign(receipt)
	}
	c.w.Header()[batch.ReceiptHeader] = []string{receipt}
}

// judgeReceipt reports whether the collector's last receipts have served their purpose.
func (a *API) judgeReceipt(r *http.Request, b *Backend) bool {
	done, shown := true, r.Header.Values(batch.ReceiptHeader)
	for _, signed := range shown[:min(len(shown), 2)] {
		receipt, signature, _ := strings.Cut(signed, ".")
		believed := func() bool {
			return access.GrantOf(r.Context()).Has(access.Write) || a.Port.Credentials.MemberSigned(receipt, signature)
		}
		done = b.Store.JudgeReceipt(receipt, believed) && done
	}
	return done
}

// forOwnCluster refuses what a collector means for another cluster, whose server may have had this address.
func (a *API) forOwnCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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
		classify(refusal.New(refusal.Unavailable, "this server is of the cluster %s, and not of %.64s; check the collector's --servers", own, meant)).send(&call{w: w, r: r}, nil)
	})
}

// checkFormat returns the format that a collector writes. It fails a request whole, so that the collector keeps its samples.
func (a *API) checkFormat(c *call) (written int, _ error) {
	tellFormat(c)
	written, err := strconv.Atoi(c.r.Header.Get(format.Header))
	if err != nil {
		return format.Current, nil
	}
	if written < format.Current {
		a.metrics.oldFormat.Inc()
	}
	return written, format.CheckWriter(written)
}

func tellFormat(c *call) { c.w.Header()[format.Header] = []string{strconv.Itoa(format.Current)} }

// submitPermitted refuses a request whole if its sender may submit none of it, so that a collector
// with the wrong token keeps its spool. Otherwise one foreign batch must not hold up the rest.
func submitPermitted(ctx context.Context, b *Backend, encoded [][]byte, promptly bool) ([]batch.Verdict, error) {
	permitted, refused := permit(access.GrantOf(ctx), encoded)
	if len(permitted) == 0 && len(encoded) > 0 {
		return nil, denied(http.StatusForbidden, refused[0])
	}
	submit := b.Store.Submit
	if promptly {
		submit = b.Store.SubmitPromptly
	}
	decided, err := submit(ctx, permitted)
	if err != nil {
		return nil, submitFailed(err, b)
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
	permitted, refused = make([][]byte, 0, len(encoded)), make([]error, len(encoded))
	for i, one := range encoded {
		if refused[i] = maySubmit(grant, one); refused[i] != nil {
			continue
		} else if !grant.Has(access.Write) {
			one = batch.Confinable(one)
			batch.Confine(one)
		}
		permitted = append(permitted, one)
	}
	return permitted, refused
}

func submitFailed(err error, b *Backend) error {
	if errors.Is(err, store.ErrOverloaded) && b.Store.Ready() {
		return refusal.New(refusal.Overloaded, "%v", err)
	}
	return refusal.New(refusal.Unavailable, "%v", err)
}

// producerPlan sends a collector the views that can match its producer.
func (a *API) producerPlan(c *call) error {
	p, b := c.params(), a.Node.Backend()
	if p.err != nil {
		return p.err
	}
	producer := p.Get("producer")
	if err := access.GrantOf(c.r.Context()).MayWrite(producer); err != nil {
		return denied(http.StatusForbidden, err)
	}
	if b == nil || !b.Control.Ready() {
		return errStarting
	}
	encoded, err := b.Store.Views(c.r.Context(), producer)
	if err != nil {
		return err
	}
	c.send(http.StatusOK, binaryType, encoded)
	return nil
}
