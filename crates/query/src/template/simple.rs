//! Decides from a query's syntax whether planning it is bounded, so that a node may do that without a worker.
//!
//! Planning can take long in three ways. The parser backtracks, which [`parse_short`] bounds. Constants are folded,
//! so only operations whose results stay small are allowed. And expressions are copied: `a BETWEEN b AND c` has `a`
//! twice, and a subquery's column is written out wherever it is used. So each expression *weighs* as many copies as may
//! be made of it, and the weights of nested queries multiply.
//! A view counts as one more such query, if it reads one table.
//!
//! The decision errs in one direction. What it does not know is not simple, and goes to a worker.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Distinct, Expr, Function, FunctionArg, FunctionArgExpr,
    FunctionArguments, Query, SelectItem, SetExpr, SetOperator, SetQuantifier, Statement,
    TableFactor, UnaryOperator, Value, Visit, Visitor,
};
use trefoil_dialect::bounded;
use trefoil_model::View;
use trefoil_plan::statement;
use trefoil_sql::statement::parse_short;

/// The most that one query may weigh, and the most that the weights of queries within one another's `FROM` may multiply to.
const MAX_WEIGHT: usize = 384;
const MAX_PRODUCT: usize = 4096;
const MAX_DEPTH: usize = 16;
const MAX_OUTPUTS: usize = 32;
/// The most tables and subqueries that it may name, and the most that its expressions may have.
const MAX_RELATIONS: usize = 5;
const MAX_SUBQUERIES: usize = 2;
const MAX_UNIONS: usize = 3;
/// Each output of a `DISTINCT ON` has a copy of its order.
const MAX_CHOSEN_OUTPUTS: usize = 4;

/// Functions that use each argument once, and give a result no larger than their arguments.
const FUNCTIONS: &str = "abs date_bin date_part date_trunc dense_rank lag lead lower now rank row_number time_bucket to_timestamp \
    trefoil_snapshot upper";
/// Aggregates, which do the same, and whose results are never constants.
const AGGREGATES: &str = "approx_median approx_percentile_cont average avg bool_and bool_or corr count counter_agg covar_pop covar_samp delta \
    first integral last max median min num_changes num_resets percentile_cont percentile_disc rate stddev stddev_pop stddev_samp sum time_weight \
    var_pop var_samp variance";
/// Functions that may be rewritten so that they have an argument twice.
const COPYING_FUNCTIONS: &str = "coalesce greatest least nullif";

/// The syntax of a query that is quick to plan, given a planner of [only tables](trefoil_plan::logical::Planner::only_tables).
pub(crate) struct Simple {
    tree: Box<Statement>,
    /// What the weights of its queries multiply to.
    product: usize,
    relations: usize,
}

impl Simple {
    /// Gives nothing unless the text is a simple query that names a table.
    pub fn parse(sql: &str) -> Option<Self> {
        let tree = parse_short(sql).filter(|it| matches!(**it, Statement::Query(_)))?;
        let mut scales = Scales::default();
        tree.visit(&mut scales).continue_value()?;
        let Scales { product, relations, .. } = scales;
        let reads_table = statement::admit(&tree).is_ok_and(|it| it.reads_table);
        reads_table.then_some(Self { tree, product, relations })
    }

    /// Whether it stays simple if one of its names means this view.
    pub fn may_read(&self, view: &View) -> bool {
        Self::parse(&view.text)
            .is_some_and(|it| it.relations == 1 && it.product * self.product <= MAX_PRODUCT)
    }

    pub fn tree(&self) -> &Statement {
        &self.tree
    }
}

/// Weighs a query, and stops at whatever is not simple.
#[derive(Default)]
struct Scales {
    /// For each expression around the current one: how many copies may be made of its operands.
    copies: Vec<usize>,
    /// The weight so far of each query around the current expression.
    weights: Vec<usize>,
    /// For each of those, the sum of what the queries in its `FROM` have come to.
    nested: Vec<usize>,
    has_cte: bool,
    relations: usize,
    subqueries: usize,
    /// That of the last query to end.
    product: usize,
}

fn require(condition: bool) -> ControlFlow<()> {
    if condition { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}

impl Scales {
    fn add(&mut self, weight: usize) -> ControlFlow<()> {
        let Some(total) = self.weights.last_mut() else { return ControlFlow::Break(()) };
        *total += weight;
        require(*total <= MAX_WEIGHT)
    }
}

impl Visitor for Scales {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        self.weights.push(0);
        self.nested.push(0);
        let ctes = query.with.as_ref().map(|it| (it.recursive, it.cte_tables.len()));
        self.has_cte |= ctes.is_some();
        require(matches!(ctes, None | Some((false, 1))))?;
        require(matches!(*query.body, SetExpr::Values(_)) || are_selects(&query.body, MAX_UNIONS))
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let weight = self.weights.pop().unwrap_or(0);
        let nested = self.nested.pop().unwrap_or(0).max(1);
        // The expressions of these are not written out in the query around them.
        if !self.copies.is_empty()
            || !self.weights.is_empty() && matches!(*query.body, SetExpr::Values(_))
        {
            return self.add(weight * nested);
        }
        let product = weight.max(1) * nested;
        self.product = product;
        // A common table expression may be read by any query after it.
        if let Some(around) = self.nested.last_mut() {
            *around = if self.has_cte { (*around).max(1) * product } else { *around + product };
        }
        require(product <= MAX_PRODUCT)
    }

    fn pre_visit_table_factor(&mut self, table: &TableFactor) -> ControlFlow<()> {
        self.relations += 1;
        let is_plain = match table {
            TableFactor::Table { args, sample, .. } => args.is_none() && sample.is_none(),
            TableFactor::Derived { lateral, .. } => !lateral && self.copies.is_empty(),
            _ => false,
        };
        require(is_plain && self.relations <= MAX_RELATIONS)
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let Some(each) = copies_of_operands(expr) else { return ControlFlow::Break(()) };
        let own = self.copies.last().copied().unwrap_or(1);
        self.copies.push(own * each);
        self.subqueries +=
            usize::from(matches!(expr, Expr::InSubquery { .. } | Expr::Exists { .. }));
        require(self.copies.len() <= MAX_DEPTH && self.subqueries <= MAX_SUBQUERIES)?;
        self.add(own)
    }

    fn post_visit_expr(&mut self, _: &Expr) -> ControlFlow<()> {
        self.copies.pop();
        ControlFlow::Continue(())
    }
}

/// Whether it is a `SELECT` of few columns, or some that are joined by up to so many `UNION ALL`s.
fn are_selects(body: &SetExpr, unions: usize) -> bool {
    use SelectItem::{ExprWithAlias, UnnamedExpr};
    match body {
        SetExpr::Select(select) => {
            let is_wildcard = |it: &&_| !matches!(it, UnnamedExpr(_) | ExprWithAlias { .. });
            let (wildcards, outputs) = match select.distinct {
                Some(Distinct::On(_)) => (0, MAX_CHOSEN_OUTPUTS),
                _ => (1, MAX_OUTPUTS),
            };
            select.projection.iter().filter(is_wildcard).count() <= wildcards
                && select.projection.len() <= outputs
                && select.named_window.is_empty()
        }
        SetExpr::SetOperation {
            op: SetOperator::Union,
            set_quantifier: SetQuantifier::All,
            left,
            right,
        } => unions > 0 && are_selects(left, unions - 1) && are_selects(right, 0),
        _ => false,
    }
}

/// How many copies planning may make of an expression's operands, if it is of a simple kind.
fn copies_of_operands(expr: &Expr) -> Option<usize> {
    use BinaryOperator::*;
    let (is_simple, copies) = match expr {
        Expr::Identifier(_) | Expr::CompoundIdentifier(_) | Expr::Value(_) | Expr::Nested(_) => {
            (true, 1)
        }
        Expr::IsNull(_) | Expr::IsNotNull(_) | Expr::Extract { .. } => (true, 1),
        Expr::Floor { .. } | Expr::Ceil { .. } | Expr::AtTimeZone { .. } => (true, 1),
        Expr::Interval(interval) => (is_constant(&interval.value), 1),
        Expr::TypedString(literal) => (is_small(&literal.data_type), 1),
        Expr::Cast { data_type: DataType::Numeric(_), expr, .. } => (is_of_aggregate(expr), 1),
        Expr::Cast { data_type, .. } => (is_small(data_type), 1),
        Expr::UnaryOp { op, .. } => {
            (matches!(op, UnaryOperator::Minus | UnaryOperator::Plus | UnaryOperator::Not), 1)
        }
        Expr::BinaryOp { op: PGRegexMatch | PGRegexNotMatch, right, .. } => (is_pattern(right), 1),
        Expr::BinaryOp { op: Plus | Minus | Multiply | Divide | Modulo | And | Or, .. } => {
            (true, 1)
        }
        Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. } => (true, 1),
        Expr::Like { pattern, .. } | Expr::ILike { pattern, .. } => (is_pattern(pattern), 1),
        Expr::AnyOp { compare_op: Eq, right, .. } => (is_constant(right), 1),
        // A short list becomes a comparison for each item.
        Expr::InList { expr, list, .. } => {
            let is_column = matches!(**expr, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
            (list.iter().all(is_constant), if is_column { 1 } else { list.len() })
        }
        Expr::InSubquery { .. } | Expr::Exists { .. } | Expr::Between { .. } => (true, 2),
        Expr::Case { operand, conditions, .. } => {
            (true, conditions.len() + usize::from(operand.is_none()))
        }
        Expr::Function(call) => return copies_of_arguments(call),
        _ => (false, 0),
    };
    is_simple.then_some(copies)
}

fn copies_of_arguments(call: &Function) -> Option<usize> {
    let FunctionArguments::List(list) = &call.args else { return None };
    let rounds_aggregate = is_among("round", call)
        && matches!(list.args.first(), Some(FunctionArg::Unnamed(FunctionArgExpr::Expr(it))) if is_of_aggregate(it));
    let copies_none = is_among(FUNCTIONS, call) || is_among(AGGREGATES, call) || rounds_aggregate;
    if copies_none { Some(1) } else { is_among(COPYING_FUNCTIONS, call).then_some(2) }
}

fn is_among(names: &str, call: &Function) -> bool {
    let [name] = &call.name.0[..] else { return false };
    let name = name.as_ident().filter(|it| it.quote_style.is_none());
    name.is_some_and(|name| names.split(' ').any(|it| it.eq_ignore_ascii_case(&name.value)))
}

/// Whether it is an aggregate or arithmetic with one, so that nothing around it is folded.
fn is_of_aggregate(expr: &Expr) -> bool {
    use BinaryOperator::{Divide, Minus, Multiply, Plus};
    match expr {
        Expr::Function(call) => is_among(AGGREGATES, call),
        Expr::Nested(expr) | Expr::Cast { expr, .. } => is_of_aggregate(expr),
        Expr::BinaryOp { left, op: Plus | Minus | Multiply | Divide, right } => {
            is_of_aggregate(left) || is_of_aggregate(right)
        }
        _ => false,
    }
}

/// Whether it is a literal, a parameter or a blank.
fn is_constant(expr: &Expr) -> bool {
    match expr {
        Expr::UnaryOp { op: UnaryOperator::Minus, expr } => matches!(**expr, Expr::Value(_)),
        other => matches!(other, Expr::Value(_)),
    }
}

/// Whether a pattern is quick to compile. That of a blank is judged when it is known.
fn is_pattern(expr: &Expr) -> bool {
    let Expr::Value(value) = expr else { return false };
    match &value.value {
        Value::SingleQuotedString(pattern) => bounded::is_small_pattern(pattern),
        other => matches!(other, Value::Placeholder(_)),
    }
}

/// Whether a cast to a type leaves a value small. One to `numeric` or `char(n)` need not.
fn is_small(ty: &DataType) -> bool {
    use DataType::*;
    matches!(
        ty,
        Int(None) | Integer(None) | BigInt(None) | Int4(None) | Int8(None) | Boolean | Bool
    ) || matches!(
        ty,
        Float4 | Float8 | Real | DoublePrecision | Text | Date | Timestamp(..) | Interval { .. }
    ) || *ty == Float(datafusion::sql::sqlparser::ast::ExactNumberInfo::None)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panels_are_simple() {
        for sql in [
            "SELECT date_bin(interval '10 seconds', time, timestamptz '1970-01-01T00:00:00Z'), avg(value) FROM r
             WHERE site IN ('a', 'b') AND sensor ~ '^(c|d)$' AND time BETWEEN $1 AND $2 GROUP BY 1 ORDER BY 1",
            "SELECT floor(extract(epoch from time) / 5) * 5, sum(CASE WHEN value BETWEEN -1.5 AND 2
             THEN least(greatest(value, 1), 2) ELSE 0 END) FROM r JOIN (VALUES ('a')) AS v(site) USING (site) GROUP BY 1",
            "WITH b AS (SELECT site, last(value, time) FILTER (WHERE value > 1) m FROM r
             WHERE turbine IN (SELECT turbine FROM a WHERE farm LIKE 'x%') GROUP BY 1)
             SELECT *, m - lag(m) OVER (ORDER BY site), now() FROM b",
            "SELECT site, round((max(value) - min(value))::numeric, 2), delta(counter_agg(time, value)) FROM r GROUP BY 1",
            "SELECT 'a', avg(value) FROM r WHERE sensor = 'a' UNION ALL SELECT 'b', max(value) FROM r ORDER BY 1",
            "SELECT DISTINCT ON (turbine) turbine, time, value FROM r ORDER BY turbine, time DESC",
            "SELECT floor(w.value * 2) / 2, corr(p.value, w.value), count(*)
             FROM (SELECT time, unit, value FROM r WHERE site = 'a' AND sensor = 'w' AND time BETWEEN $1 AND $2) w
             JOIN (SELECT time, unit, value FROM r WHERE site = 'a' AND sensor = 'p' AND time BETWEEN $1 AND $2) p
             ON p.time = w.time AND p.unit = w.unit WHERE NOT EXISTS (SELECT 1 FROM e WHERE e.unit = p.unit) GROUP BY 1",
        ] {
            assert!(Simple::parse(sql).is_some(), "{sql}");
        }
    }

    #[test]
    fn a_view_weighs_as_a_subquery_does() {
        let uses = |column: &str| vec![column; 14].join(" + ");
        let may_read = |query: &str, view: &str| {
            let (sources, zone, date_order, has_old_buckets) = Default::default();
            let view = View { text: view.into(), sources, zone, date_order, has_old_buckets };
            Simple::parse(query).unwrap().may_read(&view)
        };
        let (light, view) = ("SELECT avg(a) FROM v", format!("SELECT {} a FROM r", uses("v")));
        assert!(may_read(light, &view));
        assert!(!may_read(&format!("SELECT {0} FROM (SELECT {0} a FROM v) v", uses("a")), &view));
        assert!(!may_read(light, "SELECT repeat('a', 1000000000) a FROM r"));
        assert!(!may_read(light, "SELECT a FROM r, s"));
    }

    #[test]
    fn what_may_take_long_to_plan_is_not_simple() {
        let uses = |column: &str| vec![column; 14].join(" + ");
        for select in [
            "repeat('a', 1000000000)".to_owned(),
            "'a'::char(10000000)".into(),
            "1.5 * ' 1e100000'".into(),
            "1e100000".into(),
            "1_0e100000".into(),
            "2.0 ^ 99999".into(),
            "'a' ~ '(x{999}){999}'".into(),
            "*, *".into(),
            "round(1.5, 16000)".into(),
            "a::numeric".into(),
            "(CASE WHEN false THEN max(a) ELSE 1 END)::numeric".into(),
            "DISTINCT ON (a) *".into(),
            "1 UNION ALL SELECT ".repeat(4) + "1",
            "1 UNION SELECT 1".into(),
            ["a"; 40].join(", "),
            format!("a{}", " BETWEEN true AND true".repeat(9)),
            format!("a{}", " IN (true, false, null)".repeat(9)),
            format!("a{}", " + 1".repeat(40)),
            format!("{}1", "CASE ".repeat(400)),
            format!("{}1{}", "(".repeat(9), ")".repeat(9)),
            format!(
                "{} FROM (SELECT {} b FROM (SELECT {} a FROM r) r) r --",
                uses("b"),
                uses("a"),
                uses("v")
            ),
            "1 FROM r, r a, r b, r c, r d, r e --".into(),
            "1 FROM r, generate_series(1, 9) --".into(),
        ] {
            assert!(Simple::parse(&format!("SELECT {select} FROM r")).is_none(), "{select}");
        }
    }
}
