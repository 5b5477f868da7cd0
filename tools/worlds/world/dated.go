package world

// measured returns when a target that dates its series last measured one. Like a kubelet, it does so every 10 to 18 s, for each at other times.
func measured(series Series, by int) (t int) {
	t = series.Index + 1
	for {
		next := t + 10 + Shuffle(Sample{Series: series, T: t})%9
		if next > by {
			return t
		}
		t = next
	}
}

// IsDated reports whether a series has its target's timestamps. All senders then read the same samples, and send no markers.
func (w World) IsDated(s Series) bool { return w.Dated == 1 && s.Exposed() }
