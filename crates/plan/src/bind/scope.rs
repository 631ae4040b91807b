//! The names that an expression can use, and what each `SELECT` has gathered while it is being bound.

use datafusion::common::{Column, ExprSchema, Result};
use datafusion::logical_expr::{Expr, SortExpr};
use datafusion::sql::sqlparser::ast;
use trefoil_model::{ErrorKind, find_named};

use super::gaps::Gaps;
use super::subquery::Subquery;
use super::{Binder, error, folded, foreign, refusal, replace};

/// A column as a query knows it.
#[derive(Clone)]
pub(super) struct Named {
    pub name: String,
    pub expr: Expr,
}

/// Something in `FROM` that has a name.
#[derive(Clone)]
pub(super) struct Table {
    pub name: String,
    /// The schema that it is in, if it is a stored table under its own name.
    pub schema: Option<String>,
    pub columns: Vec<Named>,
    /// A column that is null only where an outer join has found no row of this table.
    pub presence: Option<Column>,
    /// Its primary key, if it has one.
    pub key: Vec<Column>,
    /// The stored columns that tell all its rows apart, if it is a stored table.
    pub stored_key: Vec<Column>,
    /// Other names for its columns, which count only where a name would otherwise mean nothing.
    pub synonyms: Vec<Named>,
}

/// What a `FROM` clause, or a part of one, lets a query name.
#[derive(Clone, Default)]
pub(super) struct Scope {
    pub tables: Vec<Table>,
    /// What `*` stands for, and what a name without a table can mean.
    pub columns: Vec<Named>,
}

impl Scope {
    /// The scope of one table.
    pub fn of(name: Option<String>, columns: Vec<Named>) -> Self {
        let table = |name| Table {
            name,
            columns: columns.clone(),
            schema: None,
            presence: None,
            key: Vec::new(),
            stored_key: Vec::new(),
            synonyms: Vec::new(),
        };
        Self { tables: name.map(table).into_iter().collect(), columns }
    }

    /// The same, under an alias such as `AS t(a, b)`, if there is one.
    pub fn aliased(
        name: Option<String>,
        mut columns: Vec<Named>,
        alias: Option<&ast::TableAlias>,
    ) -> Result<Self> {
        let Some(ast::TableAlias { explicit: _, name, columns: names, at: None }) = alias else {
            return if alias.is_some() {
                Err(foreign("alias"))
            } else {
                Ok(Self::of(name, columns))
            };
        };
        if name.quote_style == Some('\'') {
            return Err(error(ErrorKind::Syntax, "syntax error: a string is not an alias"));
        }
        let (name, has, given) = (folded(name), columns.len(), names.len());
        if given > has {
            let message = format!("table \"{name}\" has {has} columns, but {given} are named");
            return Err(error(ErrorKind::InvalidQuery, message));
        }
        for (column, ast::TableAliasColumnDef { name, data_type }) in columns.iter_mut().zip(names)
        {
            if data_type.is_some() {
                return Err(foreign("alias"));
            }
            column.name = folded(name);
        }
        Ok(Self::of(Some(name), columns))
    }

    /// Both scopes side by side.
    pub fn beside(mut self, other: Self) -> Result<Self> {
        if let Some(twice) = other.tables.iter().find(|it| self.table(&it.name).is_some()) {
            let first = self.table(&twice.name).and_then(|it| it.schema.as_ref());
            if first.zip(twice.schema.as_ref()).is_some_and(|(first, second)| first != second) {
                let message = format!(
                    "two tables called \"{}\" are not supported unless one has an alias",
                    twice.name
                );
                return Err(error(ErrorKind::Unsupported, message));
            }
            let message = format!("table name \"{}\" is given more than once", twice.name);
            return Err(error(ErrorKind::InvalidQuery, message));
        }
        self.tables.extend(other.tables);
        self.columns.extend(other.columns);
        Ok(self)
    }

    fn table(&self, name: &str) -> Option<&Table> {
        self.tables.iter().find(|table| table.name == name)
    }
}

/// The one of `columns` that has a name, if any has.
pub(super) fn find<'a>(columns: &'a [Named], name: &str) -> Result<Option<&'a Named>> {
    let stored = find_named(columns.iter().map(|it| (&*it.name, &it.name)), name);
    let mut found = columns.iter().filter(|column| Some(&column.name) == stored);
    let first = found.next();
    if found.any(|other| first.is_some_and(|first| first.expr != other.expr)) {
        let message = format!("column reference \"{name}\" is ambiguous");
        return Err(error(ErrorKind::AmbiguousColumn, message));
    }
    Ok(first)
}

/// One `SELECT`, while its expressions are being bound.
///
/// A call of an aggregate, a window function or a set-returning function, or a subquery, is bound to a
/// column that does not exist yet. What will compute that column is noted here.
#[derive(Default)]
pub(super) struct Level {
    pub scope: Scope,
    /// The select list. Later clauses may use its names where no column has them.
    pub outputs: Vec<Named>,
    pub named_windows: Vec<(String, ast::WindowSpec)>,
    /// The order in which the rows of its `FROM` come.
    pub order: Vec<SortExpr>,
    pub aggregates: Vec<(Column, Expr)>,
    /// The arguments of each `grouping(...)`.
    pub groupings: Vec<(Column, Vec<Expr>)>,
    /// The columns of its keys, once it has been grouped by one set of them.
    pub keys: Vec<Expr>,
    pub gaps: Gaps,
    pub windows: Vec<(Column, Expr)>,
    /// The array whose elements each set-returning function gives.
    pub sets: Vec<(Column, Expr)>,
    pub subqueries: Vec<Subquery>,
    /// The subqueries that have been bound, and their names, so that one written twice is the same.
    pub known: Vec<(ast::Expr, Expr, String)>,
    /// What is computed by itself although it is written like something earlier, and that. Each call of
    /// `random()` is a draw of its own, and a subquery may be wanted under several guards.
    pub repeats: Vec<(Expr, Expr)>,
}

/// An expression in the form that all have which are written like it, given [`Level::repeats`].
pub(super) fn as_written(expr: &Expr, repeats: &[(Expr, Expr)]) -> Expr {
    let first = |it: &Expr| repeats.iter().find(|repeat| repeat.0 == *it);
    let written = replace(expr.clone(), |it| Some(as_written(&first(it)?.1, repeats)));
    written.unwrap_or_else(|_| expr.clone())
}

impl Level {
    pub fn as_written(&self, expr: &Expr) -> Expr {
        as_written(expr, &self.repeats)
    }

    /// The first output that is written like an expression. That is what a sort key then means.
    pub fn output_like(&self, expr: &Expr) -> Option<Expr> {
        let written = (!self.repeats.is_empty()).then(|| self.as_written(expr))?;
        self.outputs.iter().map(|it| it.expr.clone()).find(|it| self.as_written(it) == written)
    }

    /// The output with a name. Several may have it if they are written alike.
    pub fn output_named(&self, name: &str) -> Result<Option<Expr>> {
        let named = Vec::from_iter(self.outputs.iter().filter(|it| it.name == name));
        let written = |it: &&Named| Named { name: name.into(), expr: self.as_written(&it.expr) };
        find(&Vec::from_iter(named.iter().map(written)), name)?;
        Ok(named.first().map(|it| it.expr.clone()))
    }
}

impl Binder<'_> {
    pub(super) fn level(&mut self) -> &mut Level {
        self.levels.last_mut().expect("expressions are bound within a level")
    }

    /// The column for a call in one of the level's lists: that of an equal one, unless the call draws.
    pub(super) fn column_for(
        &mut self,
        list: fn(&mut Level) -> &mut Vec<(Column, Expr)>,
        call: Expr,
        new_column: impl FnOnce(&mut Self, &Expr) -> Result<Column>,
    ) -> Result<Expr> {
        let (is_volatile, mut calls) = (call.is_volatile(), list(self.level()).iter());
        if let Some((column, _)) = calls.find(|it| it.1 == call && !is_volatile) {
            return Ok(column.clone().into());
        }
        let (column, level) = (new_column(self, &call)?, self.level());
        if is_volatile || !level.repeats.is_empty() {
            let (written, calls) = (level.as_written(&call), list(level).clone());
            let first = calls.into_iter().find(|it| level.as_written(&it.1) == written);
            level.repeats.extend(first.map(|first| (column.clone().into(), first.0.into())));
        }
        list(level).push((column.clone(), call));
        Ok(column.into())
    }

    /// Does some work with a scope as the innermost.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        work: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.levels.push(Level { scope, ..Level::default() });
        let outcome = work(self);
        self.levels.pop();
        outcome
    }

    /// The column that a name without a table means, if it means one.
    pub(super) fn column(&self, name: &str) -> Result<Option<Expr>> {
        for (depth, level) in self.levels.iter().rev().enumerate() {
            if let Some(column) = find(&level.scope.columns, name)? {
                return self.seen_from(depth, column.expr.clone()).map(Some);
            }
        }
        let outputs = self.levels.last().map_or(&[][..], |level| &level.outputs);
        Ok(find(outputs, name)?.map(|column| column.expr.clone()))
    }

    /// The column for which a name is a [synonym](Table::synonyms).
    pub(super) fn synonym(&self, name: &[String]) -> Result<Option<Expr>> {
        let Some((name, table)) = name.split_last() else { return Ok(None) };
        for (depth, level) in self.levels.iter().rev().enumerate() {
            let tables = level
                .scope
                .tables
                .iter()
                .filter(|it| table.last().is_none_or(|name| it.name == *name));
            let synonyms: Vec<_> = tables.flat_map(|table| table.synonyms.clone()).collect();
            if let Some(column) = find(&synonyms, name)? {
                return self.seen_from(depth, column.expr.clone()).map(Some);
            }
        }
        Ok(None)
    }

    /// The table with a name, as the innermost level sees it, and its [`Table::presence`].
    pub(super) fn table_named(&self, name: &str) -> Result<Option<(Vec<Named>, Option<Expr>)>> {
        let mut levels = self.levels.iter().rev().enumerate();
        let Some((depth, table)) =
            levels.find_map(|(depth, it)| Some((depth, it.scope.table(name)?)))
        else {
            return Ok(None);
        };
        let see = |it: &Named| {
            Ok(Named { name: it.name.clone(), expr: self.seen_from(depth, it.expr.clone())? })
        };
        let presence = table.presence.clone().map(|column| self.seen_from(depth, column.into()));
        Ok(Some((table.columns.iter().map(see).collect::<Result<_>>()?, presence.transpose()?)))
    }

    /// The columns of the table that the last part of a name gives. A schema may come before it.
    pub(super) fn columns_of_table(&self, name: &[String]) -> Result<Vec<Named>> {
        if let [.., schema, name] = name
            && let Some(table) = self.levels.iter().rev().find_map(|it| it.scope.table(name))
            && table.schema.as_ref() != Some(schema)
        {
            let what = format!("{schema}.{name}, where the nearest \"{name}\" is another table,");
            return Err(refusal(&what, "Give each table an alias."));
        }
        let name = name.last().map_or("", String::as_str);
        let missing = || {
            error(
                ErrorKind::UndefinedTable,
                format!("missing FROM-clause entry for table \"{name}\""),
            )
        };
        Ok(self.table_named(name)?.ok_or_else(missing)?.0)
    }

    /// An expression of the level that is `depth` further out.
    fn seen_from(&self, depth: usize, expr: Expr) -> Result<Expr> {
        if depth == 0 { Ok(expr) } else { self.as_outer(expr, |_| true) }
    }

    /// An expression with some of its columns taken from the query around it.
    pub(super) fn as_outer(&self, expr: Expr, is_outer: impl Fn(&Column) -> bool) -> Result<Expr> {
        replace(expr, |expr| {
            let column = expr.try_as_col().filter(|column| is_outer(column))?;
            let field = self.types.field_from_column(column).ok()?;
            Some(Expr::OuterReferenceColumn(field.clone(), column.clone()))
        })
    }
}
