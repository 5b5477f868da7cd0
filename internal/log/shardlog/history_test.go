package shardlog

import "testing"

// The sides run by turns, which to them is a partition.
func TestSidesThatHaveRemovedEachOtherFindEachOther(t *testing.T) {
	t.Parallel()
	cl := newCluster(t, 6, faultStreams...)
	start(cl.members...)
	cl.awaitSettled(cl.members...)
	kill(cl.members...)
	sides := [][]*process{cl.members[:3], cl.members[3:]}
	for i, side := range sides {
		var without []string
		for _, other := range sides[1-i] {
			without = append(without, other.cfg.Name)
		}
		start(side...)
		eventually(t, "the side has recovered", func() bool { return side[0].call("Recover", Request{Without: without}, new(bool)) == nil })
		for _, name := range without {
			eventually(t, name+" is leaving", func() bool { return side[0].call("Leave", Request{Member: Member{Name: name}}, new(bool)) == nil })
		}
		cl.awaitSettled(side...)
		kill(side...)
	}
	await := func(what string, hasRival bool, members []*process) {
		for _, p := range members {
			eventually(t, p.cfg.Name+what, func() bool {
				var rival string
				return p.call("Rival", Request{}, &rival) == nil && (rival != "") == hasRival
			})
		}
	}
	start(cl.members...)
	await(" knows of the other side", true, cl.members)
	kill(sides[1]...)
	await(" goes on", false, sides[0])
}
