package worlds

import (
	"slices"
	"testing"

	"vouch/tools/worlds/world"
)

func TestAPairIsNotNamedIfOneReplicaFailsJustAsTheOtherRecovers(t *testing.T) {
	for _, name := range []string{"replica:ffo replica:ooffo,phase=1 count=1", "replica:ffo,lag=2 replica:ooffo,phase=1 count=1"} {
		_, record, failures := judge(t, name)
		if times := publishedTimes(record); len(failures) > 0 || !slices.Equal(times[5:11], []int{60, 71, 81, 90, 100, 110}) {
			t.Errorf("%s: the scrapes of %v are published, with the failures %v", name, times, failures)
		}
		if n := slices.IndexFunc(record.History, func(a world.Answer) bool { return a.Caveat != "" }); n >= 0 {
			t.Errorf("%s: %+v", name, record.History[n])
		}
	}
}
