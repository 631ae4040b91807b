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
pub use parts::{InParts, is_of_parts, undivided};
pub use percentile::keep_the_same;
pub use sliding::charging_frames_to;
pub use steps::from_bits;
pub use stretches::closing;

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Float64Type;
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

/// The aggregate `min`.
pub static MIN: Shared = LazyLock::new(|| function(&["min"], Extreme::<false>));
/// The aggregate `max`.
pub static MAX: Shared = LazyLock::new(|| function(&["max"], Extreme::<true>));
pub static FIRST: Shared = LazyLock::new(|| function(&["first"], AtExtreme::<false>));
/// The aggregate `last`.
pub static LAST: Shared = LazyLock::new(|| function(&["last"], AtExtreme::<true>));
/// What `count(DISTINCT x)` is rewritten to.
pub static COUNT_DISTINCT: Shared =
    LazyLock::new(|| function(&["trefoil_count_distinct"], count_distinct::CountDistinct));
/// The aggregate `first_value`.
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
pub static SUM: Shared = LazyLock::new(|| Arc::clone(&DIVISIBLE[0].at_once));

static DIVISIBLE: LazyLock<Vec<InParts>> = LazyLock::new(|| {
    vec![
        InParts::new(&["sum"], Total::Sum),
        InParts::new(&["sum_or_infinity"], Total::SumOrInfinity),
        InParts::new(&["avg", "mean"], Total::Mean),
        InParts::new(&["var_samp", "var", "var_sample", "variance"], Spread::Variance(Sample)),
        InParts::new(&["var_pop", "var_population"], Spread::Variance(Population)),
        InParts::new(&["stddev", "stddev_samp"], Spread::Deviation(Sample)),
        InParts::new(&["stddev_pop"], Spread::Deviation(Population)),
        InParts::new(&["covar_samp", "covar"], Relation::Covariance(Sample)),
        InParts::new(&["covar_pop"], Relation::Covariance(Population)),
        InParts::new(&["corr"], Relation::Correlation),
        InParts::new(&["regr_count"], Relation::Count),
        InParts::new(&["regr_avgx"], Relation::MeanX),
        InParts::new(&["regr_avgy"], Relation::MeanY),
        InParts::new(&["regr_sxx"], Relation::SquaresX),
        InParts::new(&["regr_syy"], Relation::SquaresY),
        InParts::new(&["regr_sxy"], Relation::Covariance(One)),
        InParts::new(&["regr_slope"], Relation::Slope),
        InParts::new(&["regr_intercept"], Relation::Intercept),
        InParts::new(&["regr_r2"], Relation::RSquared),
        InParts::new(&["approx_median"], Percentile::Median(Method::Approximate)),
        InParts::new(&["approx_percentile_cont"], Percentile::At(Method::Approximate)),
    ]
});

/// The two steps in which the aggregate of this name can be worked out, if it can.
pub fn in_parts(name: &str) -> Option<&'static InParts> {
    DIVISIBLE.iter().find(|it| it.at_once.name() == name)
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

/// For a call of a walk with these arguments, whatever their times: whether the step from each row to the one so many
/// `places` later may count. There is no answer if any may.
pub fn notable_steps(name: &str, args: &[ArrayRef], places: usize) -> Option<BooleanBuffer> {
    let values =
        args.get(1)?.as_primitive_opt::<Float64Type>().filter(|it| it.null_count() == 0)?;
    let (from, to) = (values.values(), values.values().get(places..)?);
    match name {
        "trefoil_steps" | "trefoil_step_count" => Some(steps::notable(args, (from, to))),
        "trefoil_delta" | "trefoil_rate" | "trefoil_num_resets" => {
            Some(stretches::each_step((from, to), |from, to| to < from))
        }
        "trefoil_num_changes" => Some(stretches::each_step((from, to), |from, to| to != from)),
        _ => None,
    }
}

/// Every aggregate that is defined here. Each takes the place of any other with one of its names.
pub fn all() -> Vec<Arc<AggregateUDF>> {
    [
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
        function(&["median"], Percentile::Median(Method::Continuous)),
        function(&["percentile_cont", "quantile_cont"], Percentile::At(Method::Continuous)),
        function(&["percentile_disc", "quantile_disc"], Percentile::At(Method::Discrete)),
        refused::refused(
            "approx_percentile_cont_with_weight",
            "approx_percentile_cont or percentile_cont on the rows themselves",
        ),
    ]
    .into_iter()
    .chain(WALKS.iter().cloned())
    .chain(DIVISIBLE.iter().flat_map(|it| [&it.at_once, &it.part, &it.whole]).cloned())
    .collect()
}
