//! A view's text, with the names that its tables and their columns have now.
//!
//! The stored text keeps those of its making. Names are replaced where they stand, and every `SELECT` keeps the names
//! of its outputs. Where that could change a meaning, the table is read through a subquery that gives the earlier names.

use std::collections::{BTreeMap, HashMap};
use std::ops::{ControlFlow, Range};

use sqlparser::ast::{self, Expr, Ident, Visit, Visitor};
use sqlparser::tokenizer::Location;
use trefoil_model::ViewSource;
use trefoil_sql::lexer::{Lexer, Token};
use trefoil_sql::statement::{parse_query, with_plain_literals};

use crate::catalog::{Catalog, Relation, quote};

/// A table that the text names.
struct Source<'a> {
    then: &'a ViewSource,
    now: &'a Relation,
    needs_schema: bool,
    /// Each column's earlier name, and its present one unless it has been dropped.
    columns: Vec<(&'a str, Option<String>)>,
}

impl Source<'_> {
    fn renamed_columns(&self) -> impl Iterator<Item = (&str, &str)> {
        self.columns
            .iter()
            .filter_map(|it| Some((it.0, it.1.as_deref()?)))
            .filter(|it| it.0 != it.1)
    }

    fn has_changed(&self) -> bool {
        let (schema, name) = &self.then.written;
        *name != self.now.name
            || schema.as_deref() != self.needs_schema.then(|| self.now.schema_name())
            || self.renamed_columns().next().is_some()
    }
}

impl Catalog {
    /// The query of a view or a materialized view.
    pub fn definition(&self, relation: &Relation) -> Option<String> {
        let view = relation.view()?;
        let sources = Vec::from_iter(view.sources.iter().filter_map(|then| {
            let (now, table) = self.users_relations().find(|it| it.1.name == then.table)?;
            let columns = then.columns.iter();
            let columns = columns.map(|(at, it)| (&**it, table.declared_at(*at).map(|it| it.name)));
            let needs_schema = then.written.0.is_some() || !self.is_visible(now);
            Some(Source { then, now, needs_schema, columns: columns.collect() })
        }));
        let changed = sources.iter().any(Source::has_changed);
        let respelt = changed.then(|| respelt(&view.text, &sources)).flatten();
        Some(respelt.unwrap_or_else(|| view.text.clone()))
    }
}

fn respelt(sql: &str, sources: &[Source]) -> Option<String> {
    // The parser counts its places in this form.
    let sql = with_plain_literals(sql).ok()?;
    let mut finder = Finder { sources, ..Finder::default() };
    let _ = parse_query(&sql).ok()?.visit(&mut finder);
    let mut text = Text::of(&sql)?;
    finder.mentions.values().try_for_each(|it| text.respell(it, &finder))?;
    Some(text.edited())
}

/// One place where a `FROM` names a source.
struct Mention<'a> {
    source: &'a Source<'a>,
    name: Vec<Ident>,
    alias: Option<ast::TableAlias>,
    /// The names that mean its columns.
    references: Vec<Ident>,
    /// Whether its columns may be used in other ways too, as by `*` or `USING`.
    has_other_uses: bool,
}

#[derive(Default)]
struct Finder<'a> {
    sources: &'a [Source<'a>],
    mentions: BTreeMap<Location, Mention<'a>>,
    /// For each `SELECT` around this place, the name of each thing in its `FROM`, and any mention that this is.
    levels: Vec<Vec<(Option<String>, Option<Location>)>>,
    /// For each query around it, its CTEs and the places from which they can be named.
    ctes: Vec<Vec<(String, Location)>>,
    /// The columns that are selected without an alias.
    bare_outputs: Vec<Location>,
    /// The sort keys that name an output.
    output_keys: Vec<Location>,
}

fn folded(name: &Ident) -> String {
    if name.quote_style.is_some() { name.value.clone() } else { name.value.to_ascii_lowercase() }
}

impl Finder<'_> {
    fn enter(&mut self, select: &ast::Select, order: &[ast::OrderByExpr]) {
        use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
        self.levels.push(Vec::new());
        let (mut has_other_uses, mut outputs) = (false, Vec::new());
        select.from.iter().for_each(|it| has_other_uses |= self.add_joins(it));
        for item in &select.projection {
            match item {
                ExprWithAlias { alias, .. } => outputs.push(folded(alias)),
                UnnamedExpr(expr) if let [.., name] = parts_of(expr) => {
                    outputs.push(folded(name));
                    self.bare_outputs.push(name.span.start);
                }
                UnnamedExpr(Expr::Function(call)) => {
                    outputs.extend(call.name.0.last().and_then(|it| it.as_ident()).map(folded));
                }
                // These may be named after a column within them.
                UnnamedExpr(expr) => {
                    use Expr::{Case, Cast, Collate, CompoundFieldAccess as Element, Nested};
                    has_other_uses |= matches!(
                        expr,
                        Case { .. } | Cast { .. } | Collate { .. } | Element { .. } | Nested(_)
                    );
                }
                _ => has_other_uses = true,
            }
        }
        let on = if let Some(ast::Distinct::On(keys)) = &select.distinct { &keys[..] } else { &[] };
        for mut key in order.iter().map(|it| &it.expr).chain(on) {
            while let Expr::Nested(inner) = key {
                key = inner;
            }
            if let [name] = parts_of(key)
                && outputs.contains(&folded(name))
            {
                self.output_keys.push(name.span.start);
            }
        }
        for place in self.levels.last().into_iter().flatten().filter_map(|it| it.1) {
            self.mentions.entry(place).and_modify(|it| it.has_other_uses |= has_other_uses);
        }
    }

    /// Adds tables to the innermost level. Says whether their columns are matched or passed on by name.
    fn add_joins(&mut self, joins: &ast::TableWithJoins) -> bool {
        use ast::JoinConstraint::On;
        use ast::JoinOperator::*;
        use ast::TableFactor as T;
        let mut are_by_name = !joins.joins.iter().all(|it| {
            matches!(
                &it.join_operator,
                CrossJoin(_) | Join(On(_)) | Inner(On(_)) | FullOuter(On(_))
            ) || matches!(&it.join_operator, Left(On(_)) | LeftOuter(On(_)))
                || matches!(&it.join_operator, Right(On(_)) | RightOuter(On(_)))
        });
        for table in [&joins.relation].into_iter().chain(joins.joins.iter().map(|it| &it.relation))
        {
            let entry = match table {
                T::NestedJoin { table_with_joins, alias } => {
                    are_by_name |= self.add_joins(table_with_joins) || alias.is_some();
                    (alias.as_ref().map(|it| folded(&it.name)), None)
                }
                T::Table { name, alias, args, .. } => {
                    let name =
                        Vec::from_iter(name.0.iter().filter_map(|it| it.as_ident().cloned()));
                    let known_as = alias.as_ref().map(|it| &it.name).or(name.last()).map(folded);
                    (known_as, args.is_none().then(|| self.mention(name, alias.as_ref())).flatten())
                }
                T::Derived { alias, .. } | T::Function { alias, .. } | T::UNNEST { alias, .. } => {
                    (alias.as_ref().map(|it| folded(&it.name)), None)
                }
                _ => (None, None),
            };
            self.levels.last_mut().expect("a level was entered").push(entry);
        }
        are_by_name
    }

    fn mention(&mut self, name: Vec<Ident>, alias: Option<&ast::TableAlias>) -> Option<Location> {
        let (own, schema) = name.split_last()?;
        let (place, written) = (own.span.start, (schema.last().map(folded), folded(own)));
        let is_cte = self.ctes.iter().flatten().any(|it| it.0 == written.1 && it.1 < place);
        (!is_cte || written.0.is_some()).then_some(())?;
        let source = self.sources.iter().find(|it| it.then.written == written)?;
        let has_other_uses = alias.is_some_and(|it| !it.columns.is_empty());
        let (alias, references) = (alias.cloned(), Vec::new());
        let mention = Mention { source, name, alias, references, has_other_uses };
        self.mentions.entry(place).or_insert(mention);
        Some(place)
    }
}

/// The parts of a column's name, if an expression is one.
fn parts_of(expr: &Expr) -> &[Ident] {
    match expr {
        Expr::Identifier(name) => std::slice::from_ref(name),
        Expr::CompoundIdentifier(parts) => parts,
        _ => &[],
    }
}

impl Visitor for Finder<'_> {
    type Break = ();

    fn pre_visit_query(&mut self, query: &ast::Query) -> ControlFlow<()> {
        let ctes = query.with.iter().flat_map(|with| {
            with.cte_tables.iter().map(|cte| {
                let from = if with.recursive { &with.with_token } else { &cte.closing_paren_token };
                (folded(&cte.alias.name), from.0.span.start)
            })
        });
        self.ctes.push(ctes.collect());
        let mut body = &*query.body;
        while let ast::SetExpr::Query(inner) = body
            && inner.with.is_none()
        {
            body = &inner.body;
        }
        match (body, query.order_by.as_ref().map(|it| &it.kind)) {
            (ast::SetExpr::Select(select), Some(ast::OrderByKind::Expressions(order))) => {
                self.enter(select, order);
            }
            _ => self.levels.push(Vec::new()),
        }
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, _: &ast::Query) -> ControlFlow<()> {
        self.ctes.pop();
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_select(&mut self, select: &ast::Select) -> ControlFlow<()> {
        self.enter(select, &[]);
        ControlFlow::Continue(())
    }

    fn post_visit_select(&mut self, _: &ast::Select) -> ControlFlow<()> {
        self.levels.pop();
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<()> {
        let (table, column, is_plain) = match (expr, parts_of(expr)) {
            // The parser takes `t.x[1]` for a field of `t`, and then visits `x` by itself.
            (Expr::CompoundFieldAccess { access_chain, .. }, _) => match access_chain.first() {
                Some(ast::AccessExpr::Dot(Expr::Identifier(column))) => (None, column, false),
                _ => return ControlFlow::Continue(()),
            },
            (_, [table @ .., column]) if !self.output_keys.contains(&column.span.start) => {
                (table.last().map(folded), column, true)
            }
            _ => return ControlFlow::Continue(()),
        };
        // Whether nothing nearer can have been meant. What a subquery or a function gives is not known here.
        let (name, mut is_certain) = (folded(column), is_plain);
        for (depth, level) in self.levels.iter().rev().enumerate() {
            let named = Vec::from_iter(level.iter().filter(|it| table.is_none() || it.0 == table));
            for place in named.iter().filter_map(|it| it.1) {
                let mention = self.mentions.get_mut(&place).expect("it was noted");
                if !mention.source.columns.iter().any(|it| it.0 == name) {
                    continue;
                } else if is_certain && (depth == 0 || table.is_some()) {
                    mention.references.push(column.clone());
                    return ControlFlow::Continue(());
                }
                mention.has_other_uses = true;
            }
            is_certain &= named.is_empty();
        }
        ControlFlow::Continue(())
    }
}

/// The tokens of a query, and what is to replace some of them.
struct Text<'a> {
    sql: &'a str,
    tokens: Vec<(Range<usize>, Token<'a>)>,
    positions: HashMap<Location, usize>,
    edits: BTreeMap<usize, String>,
}

impl<'a> Text<'a> {
    fn of(sql: &'a str) -> Option<Self> {
        let (mut lexer, mut tokens, mut positions) = (Lexer::new(sql), Vec::new(), HashMap::new());
        let (mut place, mut counted) = (Location::new(1, 1), 0);
        loop {
            let start = sql.len() - lexer.next_start().ok()?.len();
            for character in sql[std::mem::replace(&mut counted, start)..start].chars() {
                place = match character {
                    '\n' => Location::new(place.line + 1, 1),
                    _ => Location::new(place.line, place.column + 1),
                };
            }
            positions.insert(place, tokens.len());
            match lexer.next().ok()? {
                Token::End => return Some(Self { sql, tokens, positions, edits: BTreeMap::new() }),
                token => tokens.push((start..sql.len() - lexer.rest().len(), token)),
            }
        }
    }

    fn position(&self, name: &Ident) -> Option<usize> {
        self.positions.get(&name.span.start).copied()
    }

    fn places_of(&self, name: &str) -> impl Iterator<Item = usize> {
        (0..self.tokens.len()).filter(move |&at| self.tokens[at].1.name().as_deref() == Some(name))
    }

    fn is(&self, at: usize, written: &str) -> bool {
        self.tokens.get(at).is_some_and(|it| self.sql[it.0.clone()].eq_ignore_ascii_case(written))
    }

    fn name_of(&self, mention: &Mention) -> Option<Range<usize>> {
        Some(self.position(mention.name.first()?)?..self.position(mention.name.last()?)? + 1)
    }

    fn replace(&mut self, tokens: Range<usize>, text: String) {
        self.edits.extend(tokens.clone().map(|at| (at, String::new())));
        self.edits.insert(tokens.start, text);
    }

    fn respell(&mut self, mention: &Mention, all: &Finder) -> Option<()> {
        let source @ Source { then, now, .. } = mention.source;
        if !source.has_changed() {
            return Some(());
        }
        let others = || all.sources.iter().filter(|it| it.then != *then);
        let is_taken = self.places_of(&now.name).next().is_some();
        let may_be_hidden = is_taken && now.name != then.written.1;
        let mut table = match source.needs_schema || may_be_hidden {
            true => format!("{}.{}", quote(now.schema_name()), quote(&now.name)),
            false => quote(&now.name),
        };
        let keeps_names = source.renamed_columns().any(|(_, new)| {
            let mut columns = others().flat_map(|it| &it.columns);
            mention.has_other_uses
                || self.places_of(new).next().is_some()
                || columns.any(|it| it.0 == new || it.1.as_deref() == Some(new))
        });
        // A subquery has no key to group by, and cannot be sampled. An alias can list the names instead.
        let is_listed = keeps_names
            && ["group", "tablesample"].iter().any(|it| self.places_of(it).next().is_some())
            && mention.alias.as_ref().is_none_or(|it| it.columns.is_empty())
            && source
                .columns
                .iter()
                .map(|it| it.1.as_ref())
                .eq(now.declared.iter().map(|it| Some(&it.name)));
        let is_enclosed = keeps_names && !is_listed;
        let list = Vec::from_iter(source.columns.iter().map(|it| quote(it.0))).join(", ");
        let list = if is_listed { format!(" ({list})") } else { String::new() };
        if is_enclosed {
            let columns = source.columns.iter().map(|(old, new)| match new {
                Some(new) if new == old => quote(old),
                _ => format!("{} AS {}", new.as_deref().map_or("NULL".into(), quote), quote(old)),
            });
            table = format!("(SELECT {} FROM {table})", Vec::from_iter(columns).join(", "));
        } else if !is_listed {
            self.rename_columns(mention, &all.bare_outputs)?;
        }
        if let Some(ast::TableAlias { name, .. }) = &mention.alias {
            self.edits.insert(self.position(name)?, quote(&folded(name)) + &list);
        } else {
            let is_free = !is_taken && others().all(|it| it.now.name != now.name);
            let known_as = self.requalify(source, all, is_free && !keeps_names);
            if keeps_names || known_as != now.name {
                table = format!("{table} AS {}{list}", quote(known_as));
            }
        }
        let mut name = self.name_of(mention)?;
        name.start -= usize::from(self.is(name.start - 1, "only"));
        if self.is(name.start - 1, "table") {
            self.edits.insert(name.start - 1, "SELECT * FROM".into());
        }
        self.replace(name, table);
        Some(())
    }

    fn rename_columns(&mut self, mention: &Mention, bare_outputs: &[Location]) -> Option<()> {
        for (old, new) in mention.source.renamed_columns() {
            for reference in mention.references.iter().filter(|it| folded(it) == old) {
                let text = match bare_outputs.contains(&reference.span.start) {
                    true => format!("{} AS {}", quote(new), quote(old)),
                    false => quote(new),
                };
                self.edits.insert(self.position(reference)?, text);
            }
        }
        Some(())
    }

    /// Respells the `t.` before a source's columns, and returns the name that it then has. That stays the earlier one
    /// unless it `may_change`, and means nothing else in the query.
    fn requalify<'s>(&mut self, source: &Source<'s>, all: &Finder, may_change: bool) -> &'s str {
        let old = &source.then.written.1;
        let (mut qualifiers, mut may_change) = (Vec::new(), may_change);
        for at in self.places_of(old) {
            let has_it = |it: &&Mention| self.name_of(it).is_some_and(|name| name.contains(&at));
            match all.mentions.values().find(has_it) {
                Some(mention) => may_change &= mention.source.then == source.then,
                None if self.is(at + 1, ".") && !self.is(at + 3, ".") => qualifiers.push(at),
                None => may_change = false,
            }
        }
        let name = if may_change { &source.now.name } else { old };
        for at in qualifiers {
            let mut start = at;
            while start >= 2 && self.is(start - 1, ".") {
                start -= 2;
            }
            self.replace(start..at + 1, quote(name));
        }
        name
    }

    fn edited(self) -> String {
        let (mut text, mut copied) = (String::new(), 0);
        for (at, edit) in &self.edits {
            let place = &self.tokens[*at].0;
            text = joined(joined(text, &self.sql[copied..place.start]), edit);
            copied = place.end;
        }
        joined(text, &self.sql[copied..])
    }
}

/// Two pieces of SQL, with a space between them if their names would run together.
fn joined(before: String, after: &str) -> String {
    let is_of_name = |it: char| it.is_alphanumeric() || "_$\"".contains(it);
    let touches = before.ends_with(is_of_name) && after.starts_with(is_of_name);
    before + if touches { " " } else { "" } + after
}
