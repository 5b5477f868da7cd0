package receive

import (
	"bytes"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/collector/otlpwire"
	"vouch/internal/wire/batch"
)

func TestWhatIsRefusedForItsSizeOrClockIsNamed(t *testing.T) {
	f := func(producer string, refused func(*gateway)) {
		synctest.Test(t, func(t *testing.T) {
			g := newGateway(t)
			refused(g)
			for range 5 {
				time.Sleep(time.Second)
				g.write(http.StatusNoContent, "", sample(time.Now().UnixMilli(), 1, "__name__", "x", "instance", "healthy"))
			}
			if g.cluster.Named(producer) == "" {
				t.Errorf("%s is not named", producer)
			}
		})
	}
	f("fast", func(g *gateway) {
		g.write(http.StatusBadRequest, "clock", sample(g.now+3_600_000, 1, "__name__", "x", "instance", "fast"))
	})
	f("large", func(g *gateway) {
		resource := field(1, field(1, field(1, []byte(instanceAttribute)), field(2, field(1, []byte("large")))))
		metrics := field(2, bytes.Repeat(field(2), otlpwire.MaxPoints+1))
		g.post(OTLPPath, field(1, resource, metrics), http.StatusRequestEntityTooLarge, "too large", "Content-Type", protobufType)
	})
	f(batch.UnreadPush, func(g *gateway) {
		g.post(RemoteWritePath, make([]byte, maxBodyBytes+1), http.StatusRequestEntityTooLarge, "too large")
	})
}
