# Builds and mends outlived their readers, and a panic in one ended the server

**Found by.** A review of the design, an independent test of held views, and the tests that were written for those.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A writer built and mended for readers that had left. | A request to it ran for its own 30 s. | It ends a second after its last reader. A build that has not begun then goes too. | `TestAWritersWorkEndsWithItsLastReader`, `TestABuildThatHasNotBegunEndsWithItsReaders` |
| A load went on for a minute after its viewers had hung up. | It has no client. | It ends 2 s after the last, unless one was told that it will be ready. | `TestALoadEndsSoonAfterItsLastViewerHasHungUp` |
| After 30 s, all three replicas built a view and followed it. | A reader waited half as long as a build may take, and took a slow writer for a dead one. | A load, its requests and its builds have one limit, and end with whoever asked. Only the first replica that can be reached follows. | `TestASlowWriterIsWaitedForAndAloneFollowsItsView` |
| With a writer's HTTP port blocked, each refresh took 3 s. | A failure was remembered only within one read. | After a failure or a wait of 2 s, the writer is sent an empty request. It is passed over until it answers one. | `TestAWriterThatGetsNoPacketsIsPassedOverUntilItIsBack` |
| Any amount of work passed a lane's bound. | A build counted as nothing if its view had another, whatever their ranges. | It counts for the steps that no other has. | `TestALongBuildCountsBesideAShortOneOfItsView` |
| A panic in a build or a mend would end each replica in turn. | They run on goroutines that are no query's. | It is logged and counted, and the query goes to raw samples. A job's builds are tried alone, to find the view. | `TestAPanicInABuildClosesOnlyItsView`, `TestAPanicInAMendFailsOnlyItsRead` |
| A build waited for another, beside a free worker. | A lane counted its busy workers as ready. | It counts them apart. | `TestABuildThatHasNotBegunEndsWithItsReaders` |
| A held graph's mend could stand still for 50 ms. | Its request held a turn while it waited for one. | Only the merging has a turn. | none; it is from reading |
| Sixty wide graphs refused each other for memory, and none was answered. | Each large claim must leave half of the room, and they grew side by side. | One at a time may go on, up to seven eighths. | `TestOneOfManyLargeRequestsEndsThoughTheOthersComeAgainAtOnce` |

**What it cost.** A request that is ended closes its connection. That is why it has its second.

**What failed.** The first recovery met a second panic, since a job that is abandoned halfway has gaps among its evaluators. It would have kept its room for good.
