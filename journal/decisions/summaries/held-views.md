# Views that the writers hold, outside the plan

> Current. An undeclared panel is built once by the shards' writers, and held while it is read. The plan learns only what lasts.

## The problem

When 2,000 undeclared dashboards were opened, [about 1,200 dashboards failed every 10 s](../../runs/bad-day-at-half-before-serving.md) at half the fleet, with cores idle.
A first load was computed up to three times: exactly, as a view of the reader's own, and as the history of the learned view. The plan doubled through 400 versions, and 89% of the merged graphs were thrown away because one shard was still filling.

## The design

- A panel that the plan lacks goes to each shard's writer with its definition. The writer gathers builds for 10 ms, and those of the same producers share a job.
- The view is held by that replica alone, under an ID of its own. It is not copied, saved or sent to collectors, and has its own budget.
- Once a read has moved on with the present, the view gets its new steps and repairs unasked, in work of its own, with programs and recent samples of its own.
- A query is learned after ten minutes. The planned view then inherits the steps.
