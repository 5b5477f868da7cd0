package stage

import (
	"bytes"
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"

	"vouch/internal/collector/receive"
	"vouch/tools/worlds/world"
)

const replicaLabel = "__replica__"

func (s *stage) newGateway() http.Handler {
	return receive.Handler(s.cluster, receive.Settings{ReplicaLabels: receive.DefaultReplicaLabels})
}

// pusher plays a Prometheus with remote write.
func (s *stage) pusher(sender int, gateway http.Handler) player {
	due := map[int][]world.Sample{}
	for _, m := range s.Messages(sender) {
		due[m.Due] = append(due[m.Due], m.Sample)
	}
	send := func(samples []world.Sample) {
		size := max(len(samples), 1)
		if s.Spread > 0 {
			size = 1
			slices.SortFunc(samples, func(a, b world.Sample) int { return cmp.Compare(world.Shuffle(a), world.Shuffle(b)) })
		}
		for request := range slices.Chunk(samples, size) {
			s.push(sender, gateway, request)
		}
	}
	return func(now int) {
		send(due[now])
		if s.Repeat != 0 {
			send(due[now-s.Repeat])
		}
	}
}

func (s *stage) push(sender int, gateway http.Handler, samples []world.Sample) {
	s.beforeRequest(sender, samples)
	refusal := s.write(sender, gateway, s.withMixedPage(samples), "")
	s.delivered(world.Delivery{Now: s.now(), Sender: sender, Samples: samples, Refusal: refusal})
	if len(s.cuts) > 0 {
		s.readAgain(len(s.cuts) - 1)
	}
}

// neighbour plays a sender's scrapes of a healthy target that has the same instance, and must vouch for nothing.
func (s *stage) neighbour(sender int, gateway http.Handler) player {
	scrapes := s.NeighbourScrapes(sender)
	return func(now int) {
		if samples := scrapes[now]; samples != nil {
			s.write(sender, gateway, samples, world.Neighbours[s.Beside])
		}
	}
}

// write makes one request, in which a label may have the value "other", and returns the reply if that is no acknowledgement.
func (s *stage) write(sender int, gateway http.Handler, samples []world.Sample, other string) (refusal string) {
	var write prompb.WriteRequest
	for _, sample := range samples {
		set := labels.NewBuilder(s.labelsOf(sample.Series))
		if s.Senders[sender].Kind == world.Replica {
			set.Set(replicaLabel, world.Name(sender))
		}
		if other != "" {
			set.Set(other, "other")
		}
		write.Timeseries = append(write.Timeseries, prompb.TimeSeries{
			Labels:  prompb.FromLabels(set.Labels(), nil),
			Samples: []prompb.Sample{{Timestamp: s.millis(sample.T), Value: valueOf(sample)}},
		})
	}
	body, err := write.Marshal()
	s.must(err)
	request, err := http.NewRequest(http.MethodPost, "/api/v1/write", bytes.NewReader(s2.EncodeSnappy(nil, body)))
	s.must(err)
	request.RemoteAddr = fmt.Sprintf("127.0.0.%d:1", sender+1)
	reply := httptest.NewRecorder()
	gateway.ServeHTTP(reply, request)
	if reply.Code/100 != 2 {
		return fmt.Sprintf("%d %q", reply.Code, reply.Body)
	}
	return ""
}

// Founded matters only to OTLP, which no world sends.
func (*cluster) Founded() int { return 0 }
