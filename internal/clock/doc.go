// Package clock keeps the cluster's time, so that no decision rests on one machine's wall clock.
//
// Nearly everything in Vouch is judged against the present: whether an answer is stale, a sample too far
// ahead, a producer overdue, a rule's step due. And the time in a log never goes back, so a single record
// dated an hour ahead does harm for an hour. A wall clock can be wrong by any amount, at any moment. A
// monotonic clock only counts, but cannot be set.
//
// So a Clock runs on the monotonic clock, and wall clocks only vote on where it should be. Servers exchange a
// Reading several times a second, and each then calls Steer:
//
//	wall clocks of A, B, C     what each of them does
//	12:00  12:00  13:00        goes by 12:00, which most have, and reports C
//	12:00  down   11:50        finds no majority, keeps its estimate, and reports C
//	  and C restarts           C takes up the estimate that it saved, or A's
//	  and both reboot          C's clock is before a time that has passed, so A's counts. Had it been
//	                           ahead, nothing would tell who is right, and both would be in doubt
//	13:00  13:00  13:00        is in doubt for a minute, in case they all come back, and then follows
//	next month, on all three   likewise, but for twelve hours: see trialOf
//	  and collectors: 12:00    stays in doubt, and goes on from where it was once the clocks have come back
//
// A collector has no vote. It takes the time from the servers' replies, through FollowTeller, and is only a witness
// against a jump, through Testify.
//
// These hold:
//
//  1. A server's time never goes back, even over a restart, but for the few seconds since it was last saved.
//  2. One wrong wall clock moves the time of a cluster of two or more by no more than Tolerance.
//  3. A server that has reason to think that its time is wrong says so in Doubt, and must then neither answer
//     queries nor take samples.
//  4. A jump that is followed makes no sample older, as far as the retention goes: see Leapt.
//
// The package has no goroutine or network, and reads time only from its Source. Only ReadUptime reads a file.
package clock
