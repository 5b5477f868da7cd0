package query_test

import (
	"errors"
	"slices"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

// Each of these lacks a sample. A healthy sender could have sent the very same, and its entry says how.
func TestLossesThatLookLikeAHealthySender(t *testing.T) {
	regular := []int64{5000, 10_000, 15_000, 20_000, 25_000}
	slower := slices.Clone(regular)
	for n := range int64(11) {
		slower = append(slower, 35_000+10_000*n)
	}
	for name, millis := range map[string][]int64{
		"an extra sample takes its turn": slices.Concat(regular, []int64{31_500, 35_000, 40_000}),
		"heavy jitter":                   {3800, 11_200, 14_000, 21_300, 28_700, 36_000, 39_000},
		"a restart of under an interval": slices.Concat(regular, []int64{33_000, 38_000, 43_000}),
		"every other, ten times":         slower,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene(t)
			s.pushAtMillis(0, paced, millis...)
			a, err := s.Ask(`sum(count_over_time(x[1h]))`, querytest.At(s.Now()))
			if err != nil {
				t.Fatal(err)
			} else if a.Certificate.Producers.AbsentCount == 0 {
				err = errors.New("the answer is clean")
			}
			testkit.KnownIssue(t, "losses-that-look-healthy", err)
		})
	}
}

func TestAPusherThatIsOnceVeryEarlyIsNotNamed(t *testing.T) {
	s := newScene(t)
	s.pushAt(paced, 10, 20, 30, 40, 50, 57, 70, 80)
	_, err := s.Ask(`sum(x)`, querytest.At(fromStart(65)))
	testkit.KnownIssue(t, "one-early-sample-is-named", onlyRefusedAs(t, refusal.Incomplete, err))
}

// onlyRefusedAs keeps any other error from passing for the symptom of a known issue.
func onlyRefusedAs(t *testing.T, reason refusal.Reason, err error) error {
	t.Helper()
	if refused, ok := errors.AsType[*refusal.Error](err); err != nil && (!ok || refused.Reason != reason) {
		t.Fatal(err)
	}
	return err
}

func TestASeriesThatStopsAfterOneSampleIsWithheld(t *testing.T) {
	s := newScene(t)
	s.senders["a"] = &sender{series: `y{instance="a"} 1`, every: 5}
	s.pushAt(paced, 30)
	s.until(90)
	s.wantNamed(`sum(x)`, 90, true)
	var symptom error
	if _, err := s.Ask(`sum(x)`, querytest.At(s.Now())); err == nil {
		symptom = errors.New("its group is shown")
	}
	testkit.KnownIssue(t, "one-sample-withholds-nothing", symptom)
}
