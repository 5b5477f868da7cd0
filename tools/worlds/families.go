package worlds

import "strings"

// A Family is the worlds whose names match some patterns. In a pattern, {a|b} is either a or b, and [ab] is short for that.
type Family struct {
	Name     string
	Patterns []string
}

// Families are all that are enumerated.
var Families = []Family{
	{"single", []string{
		"{pusher|replica}:[ofdrlgeu][ofdrlgeu][ofdrlge]{|,lag=25|,uplag=4|,uplag=-4} {|count=1}",
	}},
	{"calm", []string{
		"replica:oooo,every=15 replica:oooo,every=15,phase={0|1|3|5|7|9|11|14} counter=1 {|count=1} wide=4 {|spread=5}",
		"replica:oooo,every=60 replica:oooo,every=60,phase={0|5|20|29|31|45|55} counter=1 {|count=1} wide=4 {|spread=5}",
	}},
	{"rollouts", []string{
		"replica:o{d|dd|ddd}oooooo,every=15 replica:oooooo{d|dd|ddd}o,every=15,phase={0|1|3|5|7|9|11|14} counter=1 count=1 wide=4 spread=5",
		"replica:o{d|dd}oooo,every=60 replica:oooo{d|dd}o,every=60,phase={0|5|20|29|31|45|55} counter=1 count=1 wide=4 spread=5",
	}},
	{"crashes", []string{
		"replica:o[opq]d,every=15 replica:oooo,every=15,phase={0|1|3|5|7|9|11|14} counter=1 count=1 wide=4 spread=5",
		"replica:o[opq]d,every=60 replica:oooo,every=60,phase={0|5|20|29|31|45|55} counter=1 count=1 wide=4 spread=5",
	}},
	{"blips", []string{
		"replica:o{f|ff|fff}o,every=15 replica:oooo,every=15,phase={0|1|3|5|7|9|11|14} counter=1 count=1 wide=4 spread=5",
		"replica:o{f|ff|fff}o,every=60 replica:oooo,every=60,phase={0|5|20|29|31|45|55} counter=1 count=1 wide=4 spread=5",
	}},
	{"alerting", []string{
		"replica:[ofd][ofd][ofd] replica:[ofd][ofd][ofd],phase=[37] rules={10|15|20} tail=60",
	}},
	{"mixed", []string{
		"replica:o{o|d|dd|f}[od] replica:oooo,phase=[2357] counter=1 mixed={60|70|80} {|reset=55|reset=68} {|rules=10}",
	}},
	{"restarts", []string{
		"replica:o[of]oo,every=15 replica:o[of]oo,every=15,phase={1|3|5|7|9|11|14} counter=1 count=1 wide=4 spread=5 reset={121|126|134}",
	}},
	{"cuts", []string{
		"replica:oooooooo,every=15,stall={0|20|35|50|65},later={0|15|30} replica:oooooooo,every=15,phase={2|6|8|13},stall={0|20|35|50|65},later={0|15|30} wide=2 {|counter=1}",
		"replica:oooooo,every=60,stall={0|70|130|190},later={0|60} replica:oooooo,every=60,phase={10|35|50},stall={0|70|130|190},later={0|60}",
		"replica:oooooooo,every=15,stall={35|50|65} replica:o[of][of][of][of]o,every=15,phase={2|6|13}",
	}},
	{"kubelets", []string{
		"replica:o{o|d|dd|f|ff}oooooo,every=15 replica:oooooo{o|d|dd}o,every=15,phase={0|3|8|11|14} dated=1 wide=3 counter=1 {|count=1}",
		"replica:o{o|d|dd|f|ff}oooooo,every=30 replica:oooooo{o|d|dd}o,every=30,phase={1|3|14|16|27} dated=1 wide=3 counter=1 {|count=1}",
		"replica:o{o|d|dd|f|ff}oooooo,every=60 replica:oooooo{o|d|dd}o,every=60,phase={0|14|29|31|55} dated=1 wide=3 counter=1 {|count=1}",
	}},
	{"pair", []string{
		"replica:[ofdrlg][ofdrlg]{|,lag=25} replica:[ofdrlg][ofdrlg],phase=[37]",
		"replica:[ofdrlg][ofdrlg] replica:[ofdrlg][ofdrlg],phase=[37],lag=25",
		"replica:[ofdrlg][ofdrlg],uplag=4 replica:[ofdrlg][ofdrlg],phase=[37],uplag=4",
		"replica:[ofdrlg][ofdrlg],uplag=-4 replica:[ofdrlg][ofdrlg],phase=[37],uplag=-4",
	}},
	{"turns", []string{
		"replica:[ofdrlg][ofdrlg][ofdrlg]{|,lag=25|,uplag=4|,uplag=-4} replica:[ofdrlg][ofdrlg][ofdrlg],phase=[0357]{|,lag=25}",
	}},
	{"endings", []string{
		"replica:[ofdreu][ofdre]{|,lag=25|,uplag=4} replica:[ofdreu][ofdre],phase=[37]{|,lag=25} wide=[12] {|count=1}",
	}},
	{"losses", []string{
		"pusher:[ofupq][ofreupq][ofr]{|,uplag=4|,uplag=-4} {|count=1}",
		"replica:[ofupq][odupq][od] replica:[ofdupq][oupq]o,phase=[37] {|count=1}",
	}},
	{"backlogs", []string{
		"{pusher|replica}:[ofdr][ofdr][ofr],held={85|105}{|,uplag=4|,uplag=-4} count=1 {wide=2|via=1}",
		"{pusher|replica}:[oe][oe][oefr],held={85|105}{|,uplag=4|,uplag=-4} count=1 {wide=2|via=1}",
	}},
	{"stalls", []string{
		"replica:oooooooo,every=6,stall={0|9|15|25},later={0|10|20}{|,lag=8|,lag=30} " +
			"replica:oooooooo,every=6,phase=[02],stall={0|9|15|25},later={0|10|20}{|,joins=1}{|,lag=8|,lag=30} counter=1 wide=4 spread=5",
	}},
	{"neighbours", []string{
		"{pusher|collector}:[ofdrlge][ofdrlge][ofdr] beside=[123] {|count=1}",
		"replica:[ofdrl][ofdrl] replica:[ofdrl][ofdrl],phase=[37] beside=[123]",
	}},
	{"jobs", []string{
		"replica:[ofdrle][ofdrl][od]{|,lag=25} replica:[ofdrle][ofdrl]o,phase=[37] beside=[123] both=1 {|count=1}",
	}},
	{"minute", []string{
		"replica:[ofdrl][ofdre][ofd],every=60{|,lag=25|,lag=70|,uplag=4} replica:[ofdrl][ofdre][od],every=60,phase={5|20|31|55}{|,lag=25} wide=2 {|count=1 spread=5}",
	}},
	{"rules", []string{
		"replica:[odeu][odeu][odr]{|,lag=25} replica:[odeu][odeu][ode],phase=[037]{|,lag=25} noup=1 wide=[23] {|spread=5|counter=1}",
	}},
	{"dated", []string{
		"replica:[ofdu][ofdu][ofd][od]{|,lag=25|,uplag=4} replica:[ofdu][ofd][od]o,phase=[37]{|,lag=25} dated=1 wide=3 counter=1 {|count=1} {|spread=5}",
	}},
	{"pauses", []string{
		"replica:[ofd][ofdp][ofd]ddd{|,lag=25|,stall=25} replica:[ofd][of]oooo,phase=[37]{|,lag=25} wide=2 {|count=1 spread=5} {pause=3 cycle=7|pause=3 cycle=15|pause=8 cycle=20|pause=25 cycle=100}",
		"replica:[ofd][ofd][of]ooo{|,stall=25} replica:[ofd][ofd]oooo,phase=[37] counter=1 {pause=3 cycle=7|pause=3 cycle=15|pause=8 cycle=20|pause=25 cycle=100}",
	}},
	{"checkpoints", []string{
		"replica:[ofdrep][ofdrl]{|,lag=25|,stall=25} replica:[ofdre][ofdrl],phase=[37]{|,lag=25} wide=3 spread=5 {|count=1} {|counter=1 reset=75} restart={2|3}",
	}},
	{"births", []string{
		"replica:[ofd][ofd][ofd]o,joins=1{|,lag=25} replica:[ofd][ofd][ofd][od],phase=[37],joins=1{|,lag=25} {|count=1} {|wide=3 spread=5}",
	}},
	{"intervals", []string{
		"replica:[od][ofd],then={5|20|30} replica:[od][ofd],phase=[37]{|,then=5|,then=20|,then=30}{|,lag=25}",
		"replica:[od][od][od],every=30{|,then=5|,then=10|,then=5,keeps=2} replica:o,every=30,phase={3|14|26},then={5|10}{|,keeps=1}{|,lag=25}",
		"replica:o[od][od],then={15|20|30|60}{|,keeps=3}{|,lag=25} replica:o,phase=[37],then={15|20|30|60}{|,keeps=1|,keeps=3}{|,lag=25}",
	}},
	{"unlabelled", []string{
		"pusher:[ofd][ofdr]{|,slow=8} pusher:[ofd][od],phase=[37]{|,slow=8|,skew=20|,skew=-20}{|,joins=1} counter=1",
	}},
	{"moved", []string{
		"pusher:[olg][olgfr][olr],moves={-4|4}{|,uplag=4|,uplag=-4}",
		"replica:[olg][olg],moves={-4|4} replica:[ofdlg][ofdlg],phase=[37],moves={-4|4}",
	}},
	{"unequal", []string{
		"replica:[ofdrl][ofdrl]{|,lag=25} {replica|pusher}:[ofdrl][ofdrl],every={5|15|30},phase={3|4}{|,lag=25}",
		"replica:[ofdr][ofdr],every=30 replica:[ofdr][ofdr],every={10|30},phase={3|14|26}{|,joins=1}",
	}},
	{"trio", []string{
		"replica:[ofdrl][ofdr]{|,lag=25} replica:[ofdrl][ofdr],phase=3 {replica|pusher}:[ofdrl][ofdrl],phase=7{|,joins=1}",
	}},
	{"collectors", []string{
		"collector:[ofdrlge][ofdrlge][ofdrlge]{|,lag=25} {|via=1}",
		"collector:[ofdrl][ofdrlg]{|,lag=25} {collector|replica}:[ofdrl][ofdrlg],phase=[37]{|,joins=1|,lag=25|,every=30}",
		"collector:[ofr][ofdr] collector:[ofr][ofdr],phase=[37]{|,joins=1} {via=1|planned=1|restart=7|backup=65 restore=95}",
		"collector:[ofdr][ofdr]{|,lag=25} collector:[ofdre][ofdre],phase=[37],joins=1",
		"{collector|pusher}:[of][fr]r {collector|pusher|replica}:[of][of],every=30,phase=[37],joins=1",
		"collector:[ofr][ofdr] replica:[ofr][ofdr],phase=3 replica:[ofr][ofdr],phase=7",
	}},
	{"imports", []string{
		"import:[ofdrl][ofdrl][ofr],lag={0|30} {replica|pusher|collector}:[ofdr][ofdl][ol],phase=[37]{|,joins=1}{|,every=5}",
		"import:[ofd][ofd]o,phase=[05] replica:[ofd][ofd]o,phase=3{|,joins=1} replica:[ofd][ofd][od],phase=7{|,joins=1} {|counter=1}",
	}},
	{"counters", []string{
		"replica:[ofdr][ofd]{|,slow=8|,lag=25} replica:[ofd][od],phase=[37]{|,slow=8|,skew=20|,skew=50|,skew=-20} counter=1 {|reset=55|reset=68|reset=75|reset=85}",
	}},
	{"resets", []string{
		"replica:[ofdr][ofd][od]{|,slow=8|,lag=25} replica:[ofd][od][od],phase=[37]{|,slow=8|,skew=20|,skew=-20} counter=1 reset={25|45|68} again={72|85|95}",
	}},
	{"deletions", []string{
		"{pusher|collector}:[ofdrle][ofdrle]{|,lag=25} delete={65|75|85|105} upto={45|200}",
		"{replica|collector}:[ofdrle][ofdrle]{|,lag=25} replica:[ofdrle][ofdrle],phase=[37] delete={65|75|85|105} upto={45|200} {|counter=1|restart=7}",
	}},
	{"late", []string{
		"replica:[ofdrleg][ofdrleg],lag={1000|2000} replica:[ofdrleg][ofdrleg],phase=[37]{|,lag=1100}",
	}},
	{"pieces", []string{
		"pusher:[ofdrle][ofdrle] wide={3|50} spread=[15] {|count=1}",
		"replica:[ofdrle][ofdrle] replica:[ofdrle][ofdrle],phase=[37] wide=4 spread=[15] {|count=1}",
		"replica:[ofdrl] replica:[ofdrl],phase=[37] wide=50 spread=5 {|count=1}",
	}},
	{"via", []string{
		"pusher:[ofdrle][ofdrle][ofr]{|,lag=25|,uplag=4|,uplag=-4} via=1 count=1",
		"replica:[ofdre][ofdre]{|,lag=25|,uplag=4|,uplag=-4} replica:[ofdre][ofdre],phase=[37]{|,uplag=4} via=1 count=1",
		"{collector|pusher}:[of][fr]r {collector|replica}:[of][of],phase=[37],joins=1 via=1 count=1",
		"replica:[olg][olgr][or] replica:[olg][olgr][or],phase=[37] via=1 count=1",
	}},
	{"lapses", []string{
		"replica:[ofdrl][ofdrle] {replica|pusher}:[ofdrl][ofdrle],phase=3 tail=400",
	}},
	{"restores", []string{
		"pusher:[ofdrl][ofdrl][ofdrl] backup={65|75} restore={78|95}",
		"replica:[ofdrl][ofdrl] replica:[ofdrl][ofdrl],phase=3{|,lag=25} backup={65|75} restore={78|95}",
	}},
	{"again", []string{
		"replica:[ofdrlg][ofdrlg]{|,lag=25|,uplag=4} replica:[ofdrlg][ofdrlg],phase=[37] {repeat=1|repeat=17|restart=7}",
	}},
	{"summaries", []string{
		"replica:[ofdrl][ofdrl]{|,lag=25} replica:[ofdrl][ofdrl],phase=[37]{|,lag=25} planned=1",
	}},
}

// Names returns those of the family's worlds.
func (f Family) Names() (names []string) {
	for _, pattern := range f.Patterns {
		names = expand(names, "", pattern)
	}
	return names
}

func expand(names []string, done, pattern string) []string {
	open := strings.IndexAny(pattern, "{[")
	end := strings.IndexAny(pattern, "}]")
	if open < 0 || end < open {
		return append(names, strings.Join(strings.Fields(done+pattern), " "))
	}
	separator := "|"
	if pattern[open] == '[' {
		separator = ""
	}
	for choice := range strings.SplitSeq(pattern[open+1:end], separator) {
		names = expand(names, done+pattern[:open]+choice, pattern[end+1:])
	}
	return names
}
