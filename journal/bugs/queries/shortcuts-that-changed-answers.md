# Two shortcuts changed answers

**Found** by independent tests of panels and of cached plans.

- `count(*)` over a join to one row of `VALUES` gave no row if nothing matched. The pushdown of bands drops empty ones, which is right only with keys. It now needs a key.
- A computed `LIMIT` over a sort of the latest rows saw only a few of them. The outer limit was taken to say how many rows were enough. It no longer is, if a sort lies between.

Both queries now take the ordinary plan.

**Test.** `tests/queries/test_shortcut_answers.py`.
