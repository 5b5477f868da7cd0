# Both targets on separate machines

Two questions are left that one machine of 32 cores and 125 GiB cannot answer.

1. **Does the fleet, with a real collector for each host and TLS, ride out the bad day on at most 64 server cores?** Its 40,000 collectors need about 60 cores of their own, and on one machine the servers have under 30.
   The smallest cluster for that has eight servers of 8 cores, nine such machines for the hosts, and two for the gateways and the viewers.
2. **Does the whole platform run on 15 machines of 8 cores and 32 GiB, with zones 2 ms apart, on at most 50 cores, and keep a worst minute of 1 s from 10 s after a zone is lost?**
   A quarter of it takes 30 GiB, so the whole does not fit on one machine. That takes the 15, and one more for the judge.
