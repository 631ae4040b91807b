//! The types of a query's parameters and columns.

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::Result;
use datafusion::logical_expr::LogicalPlan;
use trefoil_dialect::parameters;
use trefoil_plan::logical::Planner;
use trefoil_plan::statement::{Admitted, Wanted};
use trefoil_plan::{bucketing, provenance};

use crate::template::Basis;

/// A query that has been checked, and can be run any number of times.
#[derive(Clone)]
pub struct PreparedQuery {
    /// The types of `$1`, `$2` and so on.
    pub parameters: Vec<DataType>,
    /// The columns of its answer.
    pub schema: SchemaRef,
    /// The tables and views that it names, if it was prepared without the cache of plans.
    pub sources: Vec<trefoil_model::ViewSource>,
    /// Likewise, what a definition must pin down in its text.
    pub loose: trefoil_plan::logical::Loose,
    /// Likewise, whether it can be a continuous aggregate.
    pub bucketing: Option<trefoil_model::Result<trefoil_model::Bucketing>>,
}

/// A query's plan as it is written, with what the planner noted while binding it.
pub(crate) struct Bound {
    pub plan: LogicalPlan,
    /// As in [`Planner`].
    first_uses: std::collections::HashMap<String, DataType>,
    named: trefoil_plan::logical::Named,
}

impl Bound {
    /// Binds a query whose parameters have these types, as far as they are known.
    pub fn new(planner: &Planner, query: Admitted, types: &[Option<DataType>]) -> Result<Self> {
        let plan = planner.plan(query.query, types)?;
        Ok(Self { plan, first_uses: planner.first_uses.take(), named: planner.named.take() })
    }

    /// Its types, and the tables that decide them if nothing else does. It was bound with the `declared` types.
    pub fn describe(
        self,
        planner: &Planner,
        query: Admitted,
        declared: &[Option<DataType>],
        wants_bucketing: bool,
    ) -> Result<(PreparedQuery, Option<Basis>)> {
        let Self { mut plan, first_uses, mut named } = self;
        let parameters = parameters::infer(&plan, declared, &first_uses)?;
        let types = Vec::from_iter(parameters.iter().cloned().map(Some));
        if types != declared {
            plan = planner.plan(query.query, &types)?;
        }
        let bucketing = wants_bucketing.then(|| bucketing::of(&plan, planner));
        let (bound, plan) = (plan.clone(), planner.analyze(plan)?);
        let mut schema = query.wanted.schema(&plan);
        if query.wanted == Wanted::Rows {
            schema = provenance::described(&schema, &bound, &named.digits).into();
        }
        let (sources, loose) =
            (std::mem::take(&mut named.sources), std::mem::take(&mut named.loose));
        let prepared = PreparedQuery { parameters, schema, sources, loose, bucketing };
        Ok((prepared, Basis::of(&plan, named)))
    }
}
