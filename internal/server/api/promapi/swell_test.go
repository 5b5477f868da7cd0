package promapi

import (
	"context"
	"strings"
	"testing"

	"github.com/klauspost/compress/snappy"

	"vouch/internal/server/api/apitest"
	"vouch/internal/server/api/call"
	"vouch/internal/server/api/dispatch"
	"vouch/internal/wire/batch"
)

func TestABodyOfTinyItemsIsRefusedBeforeItIsDecoded(t *testing.T) {
	read := func(c *call.Call) error { _, err := decodeRead(c.Body); return err }
	apitest.RefusesEarly(t, "a read of many queries", snappy.Encode(nil, []byte(strings.Repeat("\x0a\x00", 500_000))), read)
	apitest.RefusesEarly(t, "a read with many matchers", snappy.Encode(nil, []byte("\x0a\xc0\x84\x3d"+strings.Repeat("\x1a\x00", 500_000))), read)
	apitest.RefusesEarly(t, "many batches", []byte(strings.Repeat("\x10"+strings.Repeat("b", 16), 100_000)), func(c *call.Call) error { _, err := batch.SplitRequest(c.Body); return err })
}

func TestAListIsChargedForItsEscapes(t *testing.T) {
	apitest.ChargesEscapes(t, map[string]func(context.Context, *call.Call, *dispatch.Backend) error{"metadata": metadata, "series": series, "values": labelValues})
}
