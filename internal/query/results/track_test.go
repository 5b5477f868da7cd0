package results

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestStepsWithoutAPointTakeNoMemory(t *testing.T) {
	var sparse track
	sparse.add(5000, []byte("a"))
	sparse.add(10_000, []byte("b"))
	if sparse.bytes() > 100 {
		t.Errorf("two points take %d bytes", sparse.bytes())
	}
}

func TestATrackWithGapsSlidesLikeAList(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var times, values track
		var want []string
		span := func() (first, end int) {
			end = len(want) - rng.IntN(len(want)/2+1)
			return rng.IntN(end + 1), end
		}
		for turn := range 200 {
			step := len(want)
			times.add(step, fmt.Append(nil, turn, ":"))
			want = append(want, "")
			if rng.Uint64N(5) <= seed%5 {
				values.add(step, fmt.Append(nil, -turn, ","))
				want[step] = fmt.Sprint(turn, ":", -turn, ",")
			}
			if rng.IntN(12) == 0 {
				first, end := span()
				times.keep(first, end)
				values.keep(first, end)
				values, want = values.clone(), want[first:end]
			}
			first, end := span()
			text := strings.Join(want[first:end], "")
			if got := values.appendSteps(nil, &times, first, end); string(got) != text {
				t.Fatalf("seed %d: steps %d to %d are %q, want %q", seed, first, end, got, text)
			}
		}
	}
}
