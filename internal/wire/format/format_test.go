package format

import (
	"strings"
	"testing"
)

func TestTheFormatRisesOnlyWhenEveryServerKnowsTheNext(t *testing.T) {
	var (
		old      = Support{Format: 7, Newest: 7}
		upgraded = Support{Format: 7, Newest: 8}
		holding  = Support{Format: 7, Newest: 8, Holds: true}
		risen    = Support{Format: 8, Newest: 8}
		tooNew   = Support{Format: 8, Newest: 9} // on an empty folder
		away     = Support{}
	)
	for name, c := range map[string]struct {
		own    Support
		others []Support
		want   int
	}{
		"alone":                           {upgraded, nil, 8},
		"all are upgraded":                {upgraded, []Support{upgraded, upgraded}, 8},
		"one is not":                      {upgraded, []Support{upgraded, old}, 7},
		"one is away":                     {upgraded, []Support{away, upgraded}, 7},
		"one holds":                       {upgraded, []Support{upgraded, holding}, 7},
		"this one holds":                  {holding, []Support{upgraded, upgraded}, 7},
		"it rose while this one was away": {upgraded, []Support{away, risen}, 8},
		"it is too late to hold":          {holding, []Support{risen, risen}, 8},
		"a build that skips a format":     {upgraded, []Support{tooNew, old}, 7},
		"it never goes down":              {risen, []Support{old, upgraded}, 8},
		"an old server stays as it is":    {old, []Support{upgraded, risen}, 7},
	} {
		if got := Agree(c.own, c.others); got != c.want {
			t.Errorf("%s: got format %d, want %d", name, got, c.want)
		}
	}
}

func TestTwoFormatsApartIsRefused(t *testing.T) {
	for i, c := range []struct {
		err  error
		want string
	}{
		{Check(8, 8, "x"), ""},
		{Check(8, 7, "x"), ""},
		{Check(8, 6, "x"), "first to 7"},
		{Check(8, 9, "x"), "run a version that knows 9"},
		{CheckWriter(Newest(), Oldest()), ""},
		{CheckWriter(Oldest(), Nearest(Oldest())), ""},
		{CheckWriter(Oldest(), Newest()), "upgrade the servers first"},
		{CheckWriter(Newest(), Oldest()-1), "upgrade the collector"},
	} {
		if (c.err == nil) != (c.want == "") || c.err != nil && !strings.Contains(c.err.Error(), c.want) {
			t.Errorf("case %d: got %v, want %q", i, c.err, c.want)
		}
	}
}
