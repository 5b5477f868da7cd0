package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

func TestALargeMendHoldsUpNoOtherQuestionAndIsNotHedged(t *testing.T) {
	const lateSeries = 2000
	synctest.Test(t, func(t *testing.T) {
		f, b := newFleet(t), batch.Batch{Producer: "host", Kind: batch.Push}
		for i := range lateSeries {
			b.Samples.Add(labels.FromStrings("__name__", "m", "depot", "d", "instance", "host", "n", fmt.Sprint(i)), []promql.FPoint{{T: now - 1000, F: 1}}, nil)
		}
		f.shards[0].Begin(2, now)
		_, _, err := f.shards[0].Admit(&b)
		if err = errors.Join(err, f.shards[0].Publish()); err != nil {
			t.Fatal(err)
		}
		f.places[0].Position = 2
		var asked []string
		client := &Client{Owners: func(int) []string { return []string{"a", "b"} }}
		client.Exchange = func(ctx context.Context, server string, request []byte) ([]byte, error) {
			reply, err := f.owner().Reply(ctx, nil, request)
			mended := f.shards[0].Summaries().Counts().Mended
			asked = append(asked, fmt.Sprint(server, " has mended ", mended))
			time.Sleep(time.Duration(mended) * time.Second)
			return reply, err
		}
		if sum, err := f.sum(t.Context(), client); sum != 111+lateSeries || err != nil {
			t.Errorf("the sum is %v (%v)", sum, err)
		}
		if want := []string{"a has mended 0", "a has mended 1"}; !slices.Equal(asked, want) {
			t.Errorf("%q, want %q", asked, want)
		}
	})
}
