package lease

import (
	"reflect"
	"testing"
)

func TestAHeartbeatArrivesWholeOrNotAtAll(t *testing.T) {
	echo := Echo{Sent: 1 << 62, Session: 7}
	sent := Heartbeat{From: "a", Sent: 5, Hears: Echoes{}.with("bb", Echo{}).with("b", echo), Lost: Names("\x01c"), Asks: true, Note: []byte("note")}
	data := sent.Encode()
	var got Heartbeat
	if err := got.Decode(data); err != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("got %+v (%v), want %+v", got, err, sent)
	}
	if own, found := got.Hears.of("b"); !found || own != echo {
		t.Errorf("b finds %+v (%t), want %+v", own, found, echo)
	}
	if _, found := got.Hears.of("c"); found {
		t.Error("c finds an echo")
	}
	for size := range data {
		if got.Decode(data[:size]) == nil {
			t.Errorf("%d of its %d bytes pass for a heartbeat", size, len(data))
		}
	}
}
