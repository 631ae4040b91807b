# Panels that cannot be tuned to

The benchmark had nine kinds of panel, and the server was made fast on those nine. That says little about a tenth.
`--panels varied` draws panels from a grammar instead. It was written from what people put on dashboards and from
`docs/sql.md`, without reading the planner, the store or the router. The choices below were reasoned, not measured.

## The grammar

A list of more shapes would only be a longer list to tune to, so the parts are drawn independently. A unit test holds
that of 3,000 panels over 2,000 still differ once their constants are taken out. The weights are judgement: no log of
real dashboards was at hand.

A page's panels share one scope and one range of time, as they do in a dashboard tool. Drawing those for each panel
would make seeds more alike, but would hide what happens when six heavy panels arrive together. Scopes are dealt in exact
shares so that seeds stay comparable. Thresholds are picked from values that the sensor takes, since a constant that
passes every row or none is easy to answer.

A page is a function of the seed, the viewer and the time. Newly opened pages therefore never repeat, and need no state.

## Checking

There were three ways to learn a timed answer's snapshot.

- Pin a snapshot before the query. That times a path which no dashboard takes.
- Add `trefoil_snapshot()` to a random refresh. Its text would then differ from the refreshes before it, so that it
  would miss any cache, and the answers that caches give would be the ones never checked.
- Add it to every refresh of one panel in five. This was chosen. The other four are SQL as people write it.

The comparison with `trefoil.shortcuts = off` cannot find a mistake that both paths share, and cannot be made for an empty
answer, which has no row to carry its snapshot. So the driver also works out every shape from the rows that it sent.
The fixed panels' search over writes in flight relies on each group standing alone, which a window function or an
aggregate of aggregates breaks. The varied check tries whole answers instead, up to 64 of them. It will therefore skip many
tables and rankings of a large fleet whose window ends now, and only the scan covers those. The report gives both counts.

Numbers are compared to nine digits, but sums are still kept in integers. With sums in doubles, groups that tie in the
cluster would not tie in the checker, and a right ranking would be called wrong.

That the check can fail is tested twice: by damaging right answers in a unit test, and on a cluster by changing the
table of assets while the benchmark runs.

## Uneven clocks

A site with uneven clocks sends a second's batch only after that second has ended, so that no reading is stamped in
the future. The clocks and the dead sensors have a source of chance of their own, so a seed's fleet with even clocks is
what it was before.
