# Founding is an order

> Current. Why a new cluster needs `vouch init`, and how the chart gives it.

## The problem

Founders on empty folders founded a cluster. When a zone with all the founders lost its disks and came back before its network, they [acknowledged samples into a second one](../../bugs/fixed/replication/an-emptied-zone-founded-a-second-cluster.md).
Their disks and all that they hear are the same as at a first start, so no rule of theirs can tell the two apart. The missing fact is the operator's.

## Options

| option | outcome |
| --- | --- |
| Found, and let the older cluster claim its servers back | 0.4 and 0.5. What the second cluster had acknowledged was lost. Deleted. |
| A flag, as etcd's `--initial-cluster-state=new` | It stays in the unit file or the StatefulSet, and so is there again on the bad day. |
| An order that is saved in the folder | It would wait there for absent founders, with nobody watching. |
| **An order that lasts while its client waits** | Chosen. |

`POST /api/v1/init` holds the order for one request. The founder that is asked shows it in its reports, and the first by name founds. `--restore` is an order too, and the one that can be left behind: the manual says to drop it.
A lone server has nobody to be cut off from, and founds itself. It still warns of the time before that until a collector has called, as does a cluster that an operator founds again.

## What stands against an order

- A founder that does not report, or has other members.
- Any peer that has a history. An empty founder listens to whoever calls it, and takes up a cluster that knows its name.
- A caller who is no founder, even if it cannot be called back. Every founder reports that for itself: before, only the first one's ears counted.
- A founder that has listened for too short a time. That was 0.5 s, but a call to a machine that was off may hang for a dial's timeout, 3 s with TLS. So it is 3.6 s now, except on loopback, where `vouch up` would pay for nothing.

`init` returns once every founder that is in touch has saved the history. If it returned at the first, one lost disk would leave the others waiting for an order that was reported as done.

An order to founders that are cut off altogether still makes a second cluster. The help and the manual say so.

## The chart

We set out to write an install hook, and it cannot work. `helm install --wait`, and Argo CD, run a post-install hook once the pods are ready, and no founder is ready before the order. A pre-install Job is waited for before the pods exist.
Argo CD also runs hooks at every sync, which is the standing order again. That is reasoned from how they are known to work; neither was run.

So it is a plain Job that only an install renders. To `helm template` every rendering is an install, but the Job keeps its name and has no time to live, so it runs once. If it is left in, a new image fails on the Job's immutable template, which is loud and harmless. A name with a hash would avoid that, and order a cluster at every upgrade.
A reinstall gives no order if an added server's volume is left, since that pod may start after the Job. An upgrade repeats the Job only if the last never succeeded, as after a wrong image.

## Tests

`TestEmptiedFoundersNeverBeginASecondCluster` empties and restarts the founders of a grown cluster at random times. First nothing reaches them, and then one call does, one way, while orders are given.
