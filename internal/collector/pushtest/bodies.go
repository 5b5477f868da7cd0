package pushtest

import (
	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"
)

// Compress returns the body of a remote write.
func Compress(message interface{ Marshal() ([]byte, error) }) []byte {
	wire, err := message.Marshal()
	if err != nil {
		panic(err)
	}
	return snappy.Encode(nil, wire)
}

// AsRemoteWrite1 returns a compressed request.
func AsRemoteWrite1(all []prompb.TimeSeries) []byte {
	return Compress(&prompb.WriteRequest{Timeseries: all})
}

const helpOfScans = "Parcels that were scanned at this depot, by the route that they take."

// AsRemoteWrite2 does so for version 2.0, with metadata. It takes one float of each series.
func AsRemoteWrite2(all []prompb.TimeSeries) []byte {
	var request writev2.Request
	table := writev2.NewSymbolTable()
	for _, s := range all {
		out := writev2.TimeSeries{Metadata: writev2.Metadata{Type: writev2.Metadata_METRIC_TYPE_COUNTER, HelpRef: table.Symbolize(helpOfScans)}}
		for _, l := range s.Labels {
			out.LabelsRefs = append(out.LabelsRefs, table.Symbolize(l.Name), table.Symbolize(l.Value))
		}
		out.Samples = []writev2.Sample{{Timestamp: s.Samples[0].Timestamp, Value: s.Samples[0].Value}}
		request.Timeseries = append(request.Timeseries, out)
	}
	request.Symbols = table.Symbols()
	return Compress(&request)
}

// AsOTLP takes one host's series.
func AsOTLP(all []prompb.TimeSeries) []byte {
	export := pmetric.NewMetrics()
	resource := export.ResourceMetrics().AppendEmpty()
	resource.Resource().Attributes().PutStr("service.name", "scanner")
	scope := resource.ScopeMetrics().AppendEmpty()
	scope.Scope().SetName("example.com/scanner")
	var points pmetric.NumberDataPointSlice
	for i, s := range all {
		if f, place := familyAt(i); place == 0 {
			m := scope.Metrics().AppendEmpty()
			m.SetName(f.name)
			m.SetDescription(helpOfScans)
			points = m.SetEmptyGauge().DataPoints()
		}
		point := points.AppendEmpty()
		point.SetTimestamp(pcommon.Timestamp(s.Samples[0].Timestamp * 1e6))
		point.SetDoubleValue(s.Samples[0].Value)
		for _, l := range s.Labels[1:] {
			if l.Name == "instance" {
				resource.Resource().Attributes().PutStr("service.instance.id", l.Value)
			} else if l.Name != "job" {
				point.Attributes().PutStr(l.Name, l.Value)
			}
		}
	}
	body, _ := (&pmetric.ProtoMarshaler{}).MarshalMetrics(export)
	return body
}
