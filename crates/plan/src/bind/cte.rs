//! `WITH`. A CTE is bound anew wherever it is named, so that each use has columns of its own.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNode;
use datafusion::logical_expr::planner::ContextProvider;
use datafusion::logical_expr::{LogicalPlan, LogicalPlanBuilder, RecursiveQuery};
use datafusion::sql::sqlparser::ast;
use trefoil_model::ErrorKind;
use trefoil_scalar::Type;

use super::query::{has_no_tail, is_one_row, keeps_copies, values_of};
use super::scope::{Named, Scope};
use super::search::any_relation;
use super::{Binder, Label, Relation, error, folded, foreign, is_volatile, refusal};

pub(super) struct Cte {
    name: String,
    alias: ast::TableAlias,
    query: Box<ast::Query>,
    is_recursive: bool,
    /// How many of the binder's CTEs, and of its levels, it can see.
    ctes: usize,
    levels: usize,
    is_used: Cell<bool>,
    state: RefCell<State>,
}

#[derive(Clone)]
enum State {
    Idle,
    /// It is being bound, and cannot be named here.
    Open,
    /// Its recursive term is being bound, where its name means the rows of the last round.
    Recurring {
        table: String,
        names: Vec<(String, Type)>,
        labels: Vec<Option<Label>>,
        schema: SchemaRef,
    },
    /// That term has named it.
    Recurred,
}

impl Binder<'_> {
    /// Does some work with the CTEs of a `WITH` clause in scope.
    pub(super) fn with<T>(
        &mut self,
        with: Option<&ast::With>,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let Some(ast::With { with_token: _, recursive, cte_tables }) = with else {
            return work(self);
        };
        let before = self.ctes.len();
        for cte in cte_tables {
            // `MATERIALIZED` changes no answer, as long as a CTE gives the same rows each time.
            let ast::Cte { alias, query, from: None, materialized: _, closing_paren_token: _ } =
                cte
            else {
                return Err(foreign("WITH"));
            };
            let name = folded(&alias.name);
            if self.ctes[before..].iter().any(|other| other.name == name) {
                let message = format!("WITH query name \"{name}\" is given more than once");
                return Err(error(ErrorKind::InvalidQuery, message));
            }
            self.ctes.push(Rc::new(Cte {
                is_recursive: *recursive && mentions(query, &name),
                name,
                alias: alias.clone(),
                query: query.clone(),
                ctes: if *recursive { before + cte_tables.len() } else { self.ctes.len() },
                levels: self.levels.len(),
                is_used: Cell::new(false),
                state: RefCell::new(State::Idle),
            }));
        }
        let outcome = work(self);
        self.ctes.truncate(before);
        outcome
    }

    /// The rows of the CTE with a name, if there is one.
    pub(super) fn cte(&mut self, name: &str) -> Result<Option<Relation>> {
        let Some(cte) = self.ctes.iter().rfind(|cte| cte.name == name).cloned() else {
            return Ok(None);
        };
        match cte.state.replace(State::Open) {
            State::Idle => {}
            State::Recurring { table, names, labels, schema } => {
                if self.recursions.last() != Some(&table) {
                    let what = format!("naming \"{name}\" within another recursive CTE");
                    return Err(refusal(&what, "Write the two recursions as one."));
                }
                cte.state.replace(State::Recurred);
                return self.last_round(&table, names, labels, schema).map(Some);
            }
            State::Open | State::Recurred => {
                let what = format!("this recursive reference to \"{name}\"");
                return Err(refusal(&what, "Name it once, in the FROM clause after its UNION."));
            }
        }
        let (ctes, levels) = (self.ctes.split_off(cte.ctes), self.levels.split_off(cte.levels));
        let mut relation =
            if cte.is_recursive { self.recursive(&cte)? } else { self.query(&cte.query)? };
        self.ctes.extend(ctes);
        self.levels.extend(levels);
        cte.state.replace(State::Idle);

        if cte.is_used.replace(true) {
            relation.plan = self.copy(&relation.plan)?;
        }
        if is_volatile(&relation.plan)? {
            self.random_ctes.push(relation.plan.clone());
        }
        relation.columns = Scope::aliased(None, relation.columns, Some(&cte.alias))?.columns;
        Ok(Some(relation))
    }

    fn recursive(&mut self, cte: &Cte) -> Result<Relation> {
        let mut query = &*cte.query;
        while let (ast::SetExpr::Query(inner), true) = (&*query.body, super::query::is_bare(query))
        {
            query = inner;
        }
        let (
            ast::SetExpr::SetOperation {
                left,
                op: op @ ast::SetOperator::Union,
                set_quantifier,
                right,
            },
            true,
        ) = (&*query.body, has_no_tail(query))
        else {
            return self.query(query);
        };
        let keeps_copies = keeps_copies(*set_quantifier)?;
        self.with(query.with.as_ref(), |this| {
            let first = this.body(left, &[])?;
            let types: Vec<_> = values_of(&first)
                .iter()
                .map(|it| this.common_sql_type(&[it]))
                .collect::<Result<_>>()?;
            let labels = Vec::from_iter(values_of(&first).iter().map(|it| this.label_of(it)));
            let rows = [values_of(&first)];
            let first = this.conform(first, &types, &labels)?;
            this.inherit_paddings(&first.columns, &rows);

            let table = this.new_qualifier(&cte.name).table().to_owned();
            let names = Scope::aliased(None, first.columns.clone(), Some(&cte.alias))?.columns;
            let names = names.into_iter().map(|column| column.name).zip(types.clone()).collect();
            let fields = first.plan.schema().fields().iter();
            let fields =
                fields.map(|field| Field::new(field.name(), field.data_type().clone(), true));
            let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
            let state =
                State::Recurring { table: table.clone(), names, labels: labels.clone(), schema };
            cte.state.replace(state);
            this.recursions.push(table.clone());
            let next = this.body(right, &[])?;
            this.recursions.pop();
            let has_recurred = matches!(cte.state.replace(State::Open), State::Recurred);
            if !has_recurred || next.columns.len() != types.len() {
                return this.set_operation(*op, keeps_copies, [first, next]);
            }
            if keeps_copies && never_ends(&next.plan) && !is_one_row(&first.plan) {
                let what = "an endless recursive CTE of several rows in each round";
                return Err(refusal(what, "Count the rounds in a column, and stop at a number."));
            }
            for (start, step) in values_of(&first).iter().zip(&values_of(&next)) {
                this.common_label(&[start, step])?;
            }
            let (start, step) =
                (Arc::new(first.plan), Arc::new(this.conform(next, &types, &labels)?.plan));
            let plan = LogicalPlan::RecursiveQuery(RecursiveQuery::try_new(
                table,
                start,
                step,
                !keeps_copies,
            )?);
            Ok(Relation { plan, ..first })
        })
    }

    pub(super) fn reads_last_round(&self, plan: &LogicalPlan) -> bool {
        let is_one = |name: &str| self.recursions.iter().any(|it| it == name);
        let reads = |node: &LogicalPlan| {
            Ok(matches!(node, LogicalPlan::TableScan(it) if is_one(it.table_name.table())))
        };
        !self.recursions.is_empty() && plan.exists(reads).unwrap_or(true)
    }

    /// The rows that the last round of a recursive CTE gave.
    fn last_round(
        &mut self,
        table: &str,
        names: Vec<(String, Type)>,
        labels: Vec<Option<Label>>,
        schema: SchemaRef,
    ) -> Result<Relation> {
        let source = self.planner.create_cte_work_table(table, schema)?;
        let table = datafusion::common::TableReference::bare(table);
        let plan = LogicalPlanBuilder::scan(table, source, None)?.build()?;
        let columns = self.declare_all(&plan).into_iter().zip(names).zip(labels);
        let columns = columns.map(|((column, (name, ty)), label)| {
            self.labels.get_mut().extend(label.map(|label| (column.expr.clone(), label)));
            self.note_type(&column.expr, ty);
            Named { name, ..column }
        });
        let columns = columns.collect();
        Ok(Relation { plan, columns, order: Vec::new() })
    }
}

/// Whether a recursive term plainly has a row for each row of the round before.
fn never_ends(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(projection) => never_ends(&projection.input),
        other => matches!(other, LogicalPlan::TableScan(_)),
    }
}

fn mentions(query: &ast::Query, name: &str) -> bool {
    any_relation(query, |table| match &table.0[..] {
        [part] => part.as_ident().is_some_and(|part| folded(part) == name),
        _ => false,
    })
}
