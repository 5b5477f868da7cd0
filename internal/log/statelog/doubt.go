package statelog

import "math"

// A Doubt says until when a stream may have lost records, by the cluster's clock. It is zero if it has lost none.
// The log leaves an empty entry in their place, which has no time. So that of the next record stands for it.
type Doubt int64

const undated Doubt = math.MaxInt64

// Note takes each entry of the stream, with its record's time if it has one.
func (d *Doubt) Note(data []byte, time int64) {
	if len(data) == 0 {
		*d = undated
	} else if *d == undated && time > 0 {
		*d = Doubt(time)
	}
}

// Until is given the present time, which stands in until another record has come.
func (d Doubt) Until(now int64) int64 { return min(int64(d), now) }
