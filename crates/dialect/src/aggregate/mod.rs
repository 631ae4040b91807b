//! The aggregates that Trefoil computes itself, because DataFusion's depend on the order of rows.

mod count_distinct;
mod distinct;
mod extreme;
mod fold;
mod framed;
mod function;

mod kept;
mod keys;
mod numerics;
mod ordered;
mod parts;
mod percentile;
mod refused;
mod sliding;
mod statistics;
mod steps;
mod stretches;
mod sum;
mod timeline;

pub use framed::Framed;
pub use percentile::keep_the_same;
pub use sliding::charging_frames_to;
pub use steps::from_bits;
pub use stretches::closing;

use std::sync::{Arc, LazyLock};

use datafusion::logical_expr::AggregateUDF;
use trefoil_exact::Divisor::{One, Population, Sample};

use extreme::{AtExtreme, Extreme};
use function::function;
use ordered::Ordered;
use percentile::{Method, Percentile};
use statistics::{Relation, Spread};
use sum::Total;
use timeline::Measure;

type Shared = LazyLock<Arc<AggregateUDF>>;

pub static MIN: Shared = LazyLock::new(|| function(&["min"], Extreme::<false>));
pub static MAX: Shared = LazyLock::new(|| function(&["max"], Extreme::<true>));
pub static FIRST: Shared = LazyLock::new(|| function(&["first"], AtExtreme::<false>));
/// The aggregate `last`.
pub static LAST: Shared = LazyLock::new(|| function(&["last"], AtExtreme::<true>));
/// What `count(DISTINCT x)` is rewritten to.
pub static COUNT_DISTINCT: Shared =
    LazyLock::new(|| function(&["trefoil_count_distinct"], count_distinct::CountDistinct));
pub static FIRST_VALUE: Shared = LazyLock::new(|| function(&["first_value"], Ordered::First));
pub static NTH: Shared = LazyLock::new(|| function(&["nth_value"], Ordered::Nth));
pub static IN_ORDER: Shared =
    LazyLock::new(|| function(&["trefoil_in_order"], Ordered::ByPosition));
/// `trefoil_steps(time, value, may_begin, may_end, must_differ)`: lists some of the steps from row to row.
pub static STEPS: Shared = LazyLock::new(|| function(&["trefoil_steps"], steps::Steps::Listed));
/// Counts what [`STEPS`] would list.
pub static STEP_COUNT: Shared =
    LazyLock::new(|| function(&["trefoil_step_count"], steps::Steps::Counted));

/// The aggregate `sum`.
pub static SUM: Shared = LazyLock::new(|| function(&["sum"], Total::Sum));
/// The exact sum of some doubles, with their count.
pub static PART_OF_SUM: Shared = LazyLock::new(|| function(&["trefoil_part_of_sum"], parts::Part));
/// What `sum` gives for the doubles in some [`PART_OF_SUM`]s.
pub static SUM_OF_PARTS: Shared =
    LazyLock::new(|| function(&["trefoil_sum_of_parts"], parts::Whole(Total::Sum)));
/// The same for `avg`.
pub static MEAN_OF_PARTS: Shared =
    LazyLock::new(|| function(&["trefoil_mean_of_parts"], parts::Whole(Total::Mean)));

/// Whether the aggregate of this name is one of those three. Their bytes are not for clients to see or to give.
pub fn is_of_parts(name: &str) -> bool {
    [&PART_OF_SUM, &SUM_OF_PARTS, &MEAN_OF_PARTS].iter().any(|it| it.name() == name)
}

static WALKS: LazyLock<[Arc<AggregateUDF>; 9]> = LazyLock::new(|| {
    [
        function(&["trefoil_average"], Measure::Average),
        function(&["trefoil_integral"], Measure::Integral),
        function(&["trefoil_delta"], Measure::Delta),
        function(&["trefoil_rate"], Measure::Rate),
        function(&["trefoil_num_resets"], Measure::Resets),
        function(&["trefoil_num_changes"], Measure::Changes),
        function(&["trefoil_time_delta"], Measure::Seconds),
        Arc::clone(&STEPS),
        Arc::clone(&STEP_COUNT),
    ]
});

/// Whether the aggregate of this name goes from row to row in time, and so takes a [`closing`] state.
pub fn is_walk(name: &str) -> bool {
    WALKS.iter().any(|it| it.name() == name)
}

/// Every aggregate that is defined here. Each takes the place of any other with one of its names.
pub fn all() -> Vec<Arc<AggregateUDF>> {
    [
        Arc::clone(&SUM),
        function(&["sum_or_infinity"], Total::SumOrInfinity),
        Arc::clone(&PART_OF_SUM),
        Arc::clone(&SUM_OF_PARTS),
        Arc::clone(&MEAN_OF_PARTS),
        function(&["avg", "mean"], Total::Mean),
        Arc::clone(&MIN),
        Arc::clone(&MAX),
        function(&["any_value"], Extreme::<false>),
        Arc::clone(&FIRST),
        Arc::clone(&LAST),
        Arc::clone(&IN_ORDER),
        Arc::clone(&COUNT_DISTINCT),
        function(&["array_agg"], Ordered::Array),
        function(&["mode"], Ordered::Mode),
        function(&["string_agg"], Ordered::Text),
        Arc::clone(&FIRST_VALUE),
        function(&["last_value"], Ordered::Last),
        Arc::clone(&NTH),
        function(&["var_samp", "var", "var_sample", "variance"], Spread::Variance(Sample)),
        function(&["var_pop", "var_population"], Spread::Variance(Population)),
        function(&["stddev", "stddev_samp"], Spread::Deviation(Sample)),
        function(&["stddev_pop"], Spread::Deviation(Population)),
        function(&["covar_samp", "covar"], Relation::Covariance(Sample)),
        function(&["covar_pop"], Relation::Covariance(Population)),
        function(&["corr"], Relation::Correlation),
        function(&["regr_count"], Relation::Count),
        function(&["regr_avgx"], Relation::MeanX),
        function(&["regr_avgy"], Relation::MeanY),
        function(&["regr_sxx"], Relation::SquaresX),
        function(&["regr_syy"], Relation::SquaresY),
        function(&["regr_sxy"], Relation::Covariance(One)),
        function(&["regr_slope"], Relation::Slope),
        function(&["regr_intercept"], Relation::Intercept),
        function(&["regr_r2"], Relation::RSquared),
        function(&["median"], Percentile::Median(Method::Continuous)),
        function(&["percentile_cont", "quantile_cont"], Percentile::At(Method::Continuous)),
        function(&["percentile_disc", "quantile_disc"], Percentile::At(Method::Discrete)),
        function(&["approx_median"], Percentile::Median(Method::Approximate)),
        function(&["approx_percentile_cont"], Percentile::At(Method::Approximate)),
        refused::refused(
            "approx_percentile_cont_with_weight",
            "approx_percentile_cont or percentile_cont on the rows themselves",
        ),
    ]
    .into_iter()
    .chain(WALKS.iter().cloned())
    .collect()
}
