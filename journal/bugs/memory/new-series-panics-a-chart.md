# A new series made a running chart panic

**Found by** trying a suspicion from an independent test of dashboards.

**How it showed.** With a new series every 80 ms, some of 5,000 outer aggregates got `XX000`, for an index out of bounds. None did without new series. Two earlier runs with plain charts had shown nothing.

**Cause.** An outer aggregate finds its groups once, and its plates for each slice. Other viewers may have made plates meanwhile that have a lane for a newer series.

**Fix.** A question without a filter takes no plates once the replica has series that it does not know.

**Test.** `a_series_may_come_between_the_slices_of_an_outer_aggregate` in `store/tests/replica/edges.rs`.
