package e2e_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/cli/client"
	"vouch/internal/wire/apiv1"
	"vouch/tools/harness"
)

// weighParcels pushes one sample for each of 6,000 parcels, from 40 scales.
func weighParcels(t *testing.T, c *harness.Cluster, at int64) {
	rng := rand.New(rand.NewPCG(1, 0))
	var samples []harness.Sample
	for i := range 6000 {
		l := labels.FromStrings("__name__", "weight", "instance", "scale-"+strconv.Itoa(i%40), "parcel", strconv.Itoa(i))
		samples = append(samples, harness.Sample{Labels: l, T: at, V: rng.NormFloat64()})
	}
	harness.Eventually(t, func() error { return harness.Write(t.Context(), c.Push[0], samples...) })
}

// agreed waits until the first server answers from summaries with a kind of error, and the others
// give the same points at its cut. Asking again and again is all that it does to have them planned.
func agreed(t *testing.T, c *harness.Cluster, kind certificate.ErrorKind, params url.Values) (first *client.Reply) {
	t.Helper()
	harness.Eventually(t, func() error {
		params.Del("cut")
		for server := range 3 {
			reply, err := c.Server(server).Query(t.Context(), params)
			if err != nil {
				return err
			}
			if cert := reply.Certificate; reply.Err() != nil || cert.Source != certificate.Summary || cert.Error.Kind != kind {
				return fmt.Errorf("server %d answers %.100s with %+v", server, params.Get("query"), cert)
			}
			if server == 0 {
				first = reply
				params.Set("cut", reply.Certificate.Cut)
			} else if len(first.Data.Series) == 0 || !reflect.DeepEqual(reply.Data, first.Data) || reply.Certificate.Error != first.Certificate.Error {
				t.Fatalf("at one cut, two servers say\n%s\n%s", first.JSON, reply.JSON)
			}
		}
		return nil
	})
	return first
}

func TestSketchesAndListsAreLearnedAndServersAgree(t *testing.T) {
	t.Parallel()
	c := harness.Up(t, "--nodes", "3")
	end := time.Now().Unix()/60*60 - 60
	weighParcels(t, c, (end-60)*1000)
	panel := func(expr string, more ...string) url.Values {
		params := url.Values{"query": {expr}, "step": {"20"}, "start": {fmt.Sprint(end - 6*3600)}, "end": {fmt.Sprint(end)}, "min_coverage": {"0"}}
		for i := 0; i < len(more); i += 2 {
			params.Set(more[i], more[i+1])
		}
		return params
	}
	allOf := func(scales int) url.Values {
		var names []string
		for i := range scales {
			names = append(names, "scale-"+strconv.Itoa(i))
		}
		return panel(`sum(weight{instance=~"(` + strings.Join(names, "|") + `)"})`)
	}

	const distinct = "count(count by (parcel) (weight))"
	set := apiv1.Set{Queries: []apiv1.Declared{{Expr: distinct, Step: apiv1.Duration(20 * time.Second), Range: apiv1.Duration(7 * time.Hour),
		ErrorKind: string(certificate.Relative), MaxError: new(0.01), MinConfidence: new(0.99)}}}
	_, err := c.Server(0).PutSet(t.Context(), "parcels", set)
	harness.Must(t, err)
	if got, err := c.Server(0).Set(t.Context(), "parcels"); err != nil || !reflect.DeepEqual(got, set) {
		t.Errorf("the set reads back as %+v, %v", got, err)
	}
	estimate := agreed(t, c, certificate.Relative, panel(distinct, "min_confidence", "0.99", "source", "summary"))
	if v, b := float64(estimate.Data.Series[0].Values[0].Value), estimate.Certificate.Error; v < 6000*(1-b.Bound) || v > 6000*(1+b.Bound) || b.Confidence == 1 {
		t.Errorf("6000 parcels count as %v, with the error %+v", v, b)
	}

	agreed(t, c, certificate.Rank, panel("quantile(0.5, weight)", "error_kind", "rank", "min_confidence", "0.99"))
	agreed(t, c, certificate.None, panel("quantile(0.5, weight)", "max_error", "0"))

	version := agreed(t, c, certificate.None, allOf(40_000)).Certificate.Plan
	reply, err := c.Server(0).Query(t.Context(), allOf(40_001))
	harness.Must(t, err)
	if reply.Certificate.Source != certificate.Summary || reply.Certificate.Plan != version {
		t.Errorf("a longer list is answered with %+v, after plan %d", reply.Certificate, version)
	}
}
