# A volume that was rolled back

> Current. A volume that was rolled back, and which of two promises had to give way.

A server that came back on an old snapshot of its volume could vote acknowledged samples away, if the only other server that had them was absent.
Now the machine's memory keeps the count of the log's writes, and after a reboot a replica waits until it has heard from every other owner.
The story that forked the log every time now acknowledges nothing until the absent server is back, at the price that a reboot while a co-owner is dead needs an operator.

Code: `internal/log/wal/bootcount.go`, and `verify` in `internal/log/consensus/guard.go`.

## Why one promise had to give way

We had promised both that an old disk never votes, and that after all three servers lose power any two go on. Take two runs.

1. All three lose power. B and C return. The second promise makes them go on.
2. All three lose power, and B's volume is snapshotted. A and B return, go on, and acknowledge a sample. Both lose power, and B is put back on the snapshot. B and C return.

B and C have the same disks and the same empty memories in both runs, so they must do the same. In the second run that loses the sample.
No protocol keeps both promises, unless something outside the three volumes remembers. We keep the one that is about lost data.

## What was weighed

| option | what it leaves |
| --- | --- |
| Peers remember each other's count of writes, as before | It misses any snapshot from after the third server went away, which is just when an operator takes one. |
| Wait for all owners after every start | It is safe, but a crash of one server while another is down would stop the shard, and that is far more common than a reboot. |
| Trust a disk that ends at the moment when its peer lost touch with it | It tells a power cut from most snapshots, but not from one that was taken while all were stopped. |
| Ask the collectors, which know what was acknowledged | A gateway keeps nothing, and a host's token would get a say in elections. |
| **Keep the count in shared memory, and wait only if it is gone** | Chosen. It decides every case in which the machine has stayed up, and fails safe in the others. It costs one system call a write. |

The way out of the wait is `vouch recover --without NAME`, which says what may be lost. `--trust-volume` is the operator's word that there are no snapshots, and brings the second promise back.

## Wrong guesses

- We first meant to treat a reboot as we treat copied files, and give the replica a new Raft ID. But then a power cut of all in which one disk dies would have needed a recovery with nothing to lose, and so would a second power cut in the middle of the swap.
  So the replica keeps its ID, and only stands aside.
- Having heard from all is not enough, since reports trail the writes by a moment. So the replica also refuses its vote to any log that is worse than the best. At first that was the best of *any* replica.
  In 10 of 1,500 seeds it belonged to a damaged disk that had lost its vote, and the two sound ones waited for it for ever. Now only voters count.
- The random storms had waited three seconds after each snapshot, so that peers would notice it. They no longer do, and half of their snapshots come with a reboot.

## What is left

- A virtual machine that is rolled back together with [its memory and its clock](../../bugs/fixed/replication/a-machine-rolled-back-with-its-memory.md), and a snapshot that returns to the machine that it was taken on after the server has run on another, are noticed only by a peer that saw the later writes.
- If two volumes of a shard are rolled back and both machines reboot, and the third had been away, all three are in touch and none knows better. [The collectors do](../../bugs/fixed/storage/disks-that-fail-together-said-nothing.md).
