package query_test

import "testing"

func TestASiblingThatWasDownAllAlongDoesNotEndARemovedTargetsUp(t *testing.T) {
	const up, x, down = "up{instance='a',job='j',path='a'} ", "\nx{instance='a',job='j',path='a'} ", "up{instance='a',job='j',path='b'} 0"
	s := newScene(t)
	for at := 30; at <= 90; at += 15 {
		s.pushAt(up+"1"+x+"1", at)
		s.pushAt(down, at+5)
	}
	s.pushAt(down, 110)
	s.until(122)
	s.send(&sender{}, 105, up+"stale"+x+"stale")
	s.pushAt(down, 125, 140, 155)
	for at, want := range map[int]string{94: "1", 95: "1", 104: "1", 105: "0"} {
		s.want(`max(up)`, at, want)
	}
}

func TestASiblingThatIsScrapedJustAfterARemovedTargetDoesNotEndIt(t *testing.T) {
	const up, x = "up{instance='a',job='j',path='a'} ", "\nx{instance='a',job='j',path='a'} "
	const sibling = "up{instance='a',job='j',path='b'} 1\nx{instance='a',job='j',path='b'} 1"
	s := newScene(t)
	for at := 30; at <= 90; at += 15 {
		s.pushAt(up+"1"+x+"1", at)
		s.pushAt(sibling, at+1)
	}
	s.pushAt(sibling, 106, 121)
	s.until(122)
	s.send(&sender{}, 105, up+"stale"+x+"stale")
	s.pushAt(sibling, 136, 151)
	for at, want := range map[int]string{90: "2", 91: "2", 104: "2", 105: "1"} {
		s.want(`sum(x)`, at, want)
		s.want(`sum(up)`, at, want)
	}
}
