package collectorapi

import (
	"testing"

	"vouch/internal/wire/access"
	"vouch/internal/wire/batch"
)

func TestAHostsPushReachesTheLogConfined(t *testing.T) {
	for role, want := range map[access.Role]bool{access.Host: true, access.Write: false} {
		for _, replica := range []batch.HAReplica{0, 300} {
			b := batch.Batch{Producer: "a", HAReplica: replica}
			permitted, _ := permit(access.Grant{Role: role, Producer: "a"}, [][]byte{b.AppendTo(nil)})
			if err := b.Decode(permitted[0]); err != nil || b.Confined != want || b.HAReplica != replica {
				t.Errorf("with a %s token it is %+v, %v", role, b, err)
			}
		}
	}
}
