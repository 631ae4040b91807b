//! Decides from a query's syntax whether planning it is bounded, so that a node may do that without a worker.
//!
//! Planning can take long in three ways. The parser backtracks, which [`parse_short`] bounds. Constants are folded,
//! so only operations whose results stay small are allowed. And expressions are copied: `a BETWEEN b AND c` has `a`
//! twice, and a subquery's column is written out wherever it is used. So each expression *weighs* as many copies as may
//! be made of it, and the weights of nested queries multiply.
//!
//! The decision errs in one direction. What it does not know is not simple, and goes to a worker.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    BinaryOperator, DataType, Distinct, Expr, Function, FunctionArguments, Query, SelectItem,
    SetExpr, Statement, TableFactor, UnaryOperator, Value, Visit, Visitor,
};
use trefoil_dialect::bounded;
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

/// Functions that use each argument once, and give a result no larger than their arguments.
const FUNCTIONS: &str = "abs approx_median approx_percentile_cont avg bool_and bool_or corr count covar_pop covar_samp date_bin date_part \
    date_trunc dense_rank first lag last lead lower max median min now percentile_cont percentile_disc rank row_number stddev stddev_pop stddev_samp sum \
    time_bucket to_timestamp trefoil_snapshot upper var_pop var_samp variance";
/// Functions that may be rewritten so that they have an argument twice.
const COPYING_FUNCTIONS: &str = "coalesce greatest least nullif";

/// The syntax of a query that is quick to plan, given a planner of [only tables](trefoil_plan::logical::Planner::only_tables).
pub(crate) struct Simple(Box<Statement>);

impl Simple {
    /// Gives nothing unless the text is a simple query that names a table.
    pub fn parse(sql: &str) -> Option<Self> {
        let tree = parse_short(sql).filter(|it| matches!(**it, Statement::Query(_)))?;
        tree.visit(&mut Scales::default()).continue_value()?;
        statement::admit(&tree).is_ok_and(|it| it.reads_table).then_some(Self(tree))
    }

    pub fn tree(&self) -> &Statement {
        &self.0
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
        require(match &*query.body {
            SetExpr::Select(select) => {
                use SelectItem::{ExprWithAlias, UnnamedExpr};
                let is_wildcard = |it: &&_| !matches!(it, UnnamedExpr(_) | ExprWithAlias { .. });
                select.projection.iter().filter(is_wildcard).count() <= 1
                    && select.projection.len() <= MAX_OUTPUTS
                    && select.named_window.is_empty()
                    && !matches!(select.distinct, Some(Distinct::On(_)))
            }
            SetExpr::Values(_) => true,
            _ => false,
        })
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
    let ([name], FunctionArguments::List(_)) = (&call.name.0[..], &call.args) else { return None };
    let name = name.as_ident().filter(|it| it.quote_style.is_none())?;
    let is_among = |names: &str| names.split(' ').any(|it| it.eq_ignore_ascii_case(&name.value));
    if is_among(FUNCTIONS) { Some(1) } else { is_among(COPYING_FUNCTIONS).then_some(2) }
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
            "SELECT floor(w.value * 2) / 2, corr(p.value, w.value), count(*)
             FROM (SELECT time, unit, value FROM r WHERE site = 'a' AND sensor = 'w' AND time BETWEEN $1 AND $2) w
             JOIN (SELECT time, unit, value FROM r WHERE site = 'a' AND sensor = 'p' AND time BETWEEN $1 AND $2) p
             ON p.time = w.time AND p.unit = w.unit WHERE NOT EXISTS (SELECT 1 FROM e WHERE e.unit = p.unit) GROUP BY 1",
        ] {
            assert!(Simple::parse(sql).is_some(), "{sql}");
        }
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
