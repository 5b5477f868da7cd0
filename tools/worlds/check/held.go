package check

// watermarkMoves checks that nobody holds it for over 20 s beyond the longest interval and delay. A log that stands still may.
func (o *oracle) watermarkMoves() {
	const longestHold, oldestDate = 20, 30
	delay := 0
	for _, s := range o.Senders {
		delay = max(delay, s.Lag+s.Slow+max(s.UpLag, -s.UpLag)+max(-s.Skew, 0))
	}
	allowed := max(o.longest, o.Rules) + delay + o.Spread + o.Dated*oldestDate + longestHold
	for _, read := range o.Reads {
		since := read.Watermark
		if read.Now >= o.Restore { // Nobody was listening until then.
			since = max(since, o.Restore)
		}
		if isAnswer := read.Watermark != 0; isAnswer && o.Pause == 0 && read.Now-since > allowed {
			o.fail(Held, "at %d it is %d", read.Now, read.Watermark)
		}
	}
}
