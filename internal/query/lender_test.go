package query_test

import (
	"context"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// A strictLender fails its test if it is asked to wait by a request that still has a place.
type strictLender struct {
	t        *testing.T
	hasPlace bool
	loans    int
}

func (l *strictLender) LeaveRoom()    { l.hasPlace = false }
func (l *strictLender) ReturnBuffer() { l.hasPlace = false }

func (l *strictLender) Buffer(context.Context, int) ([]byte, error) {
	if l.hasPlace {
		l.t.Error("the request has kept its place through another evaluation")
	}
	l.hasPlace = true
	l.loans++
	return nil, nil
}

func TestAReplyThatFailsACheckGivesUpItsPlace(t *testing.T) {
	const undecided = `quantile(0.5, y) >= 3.85`
	r := twoHosts(t, undecided)
	r.Advance(time.Second)
	for _, g := range []engine.Grid{querytest.At(epoch), {Start: epoch - 2*step, End: epoch, Step: step}} {
		for _, source := range []certificate.Source{certificate.Auto, certificate.Summary} {
			lender := &strictLender{t: t}
			a, err := r.Ask(undecided, g, querytest.From(source), func(req *query.Request) { req.Encode, req.Lender = []byte{}, lender })
			if source == certificate.Auto && (err != nil || a.Certificate.Source != certificate.Exact || lender.loans < 2) {
				t.Errorf("the answer is from %q after %d loans: %v", a.Certificate.Source, lender.loans, err)
			} else if source == certificate.Summary && (err == nil || lender.hasPlace) {
				t.Errorf("with the error %v, it has a place: %t", err, lender.hasPlace)
			}
		}
	}
}
