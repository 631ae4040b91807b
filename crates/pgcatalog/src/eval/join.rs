//! Runs the joins of one `SELECT` as nested loops.
//!
//! Clients write joins of up to nine tables with all the conditions in `WHERE`. So each condition is
//! tested in the outermost loop that can test it, and a loop whose rows must equal something that is
//! already known looks them up in an index, which it builds when it is first needed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use trefoil_model::Result;

use super::{Compute, Cursor, Env, Key, Row, Rows, Scalar};

/// An item of a `FROM` clause.
pub(super) struct Source {
    pub cursor: Cursor,
    pub rows: Compute<Rows>,
    /// The cursors that its rows depend on.
    pub reads: BTreeSet<Cursor>,
    /// The `ON` of the `LEFT JOIN` that it is the right side of.
    pub left_join: Option<Vec<Condition>>,
}

/// One of the terms that `AND` connects.
pub(super) struct Condition {
    pub test: Scalar,
    pub reads: BTreeSet<Cursor>,
    /// If it is an equality, its two sides, each with the cursors that it reads.
    pub sides: Option<[(Scalar, BTreeSet<Cursor>); 2]>,
}

impl Condition {
    /// If it says that something of this cursor's row equals something that needs none of the
    /// cursors that are `waiting`, those two.
    fn lookup(&self, cursor: Cursor, waiting: &BTreeSet<Cursor>) -> Option<Lookup> {
        let [left, right] = self.sides.as_ref()?;
        let (key, wanted) = [(left, right), (right, left)]
            .into_iter()
            .find(|(key, wanted)| key.1.iter().eq([&cursor]) && wanted.1.is_disjoint(waiting))?;
        Some(Lookup { key: key.0.clone(), wanted: wanted.0.clone(), index: RefCell::default() })
    }
}

struct Lookup {
    key: Scalar,
    wanted: Scalar,
    /// The rows that it was built from, and those rows by their keys.
    index: RefCell<(Rows, BTreeMap<Key, Rows>)>,
}

impl Lookup {
    fn find(&self, cursor: Cursor, rows: Rows, env: &Env) -> Result<Rows> {
        let mut index = self.index.borrow_mut();
        if !Rc::ptr_eq(&index.0, &rows) {
            let mut by_key = BTreeMap::<_, Rows>::new();
            for row in rows.iter() {
                env.set(cursor, row.clone());
                let key = Key(vec![env.keep(self.key.eval(env)?)?]);
                Rc::make_mut(by_key.entry(key).or_default()).push(row.clone());
            }
            *index = (rows, by_key);
        }
        if index.1.is_empty() {
            return Ok(Rows::default());
        }
        Ok(index.1.get(&Key(vec![self.wanted.eval(env)?])).cloned().unwrap_or_default())
    }
}

struct Loop {
    source: Source,
    lookup: Option<Lookup>,
    /// What is tested once its cursor has a row, or nulls in place of one.
    filters: Vec<Condition>,
}

pub(super) struct Join {
    /// The conditions that need none of the loops.
    first: Vec<Condition>,
    loops: Vec<Loop>,
}

impl Join {
    /// Orders the loops. Each time it takes a source that can be looked up, or else the next.
    pub fn new(mut sources: Vec<Source>, mut conditions: Vec<Condition>) -> Self {
        let mut waiting: BTreeSet<_> = sources.iter().map(|source| source.cursor).collect();
        let testable = |conditions: &mut Vec<Condition>, waiting: &BTreeSet<Cursor>| {
            conditions.extract_if(.., |it| it.reads.is_disjoint(waiting)).collect()
        };
        let (first, mut loops) = (testable(&mut conditions, &waiting), Vec::new());
        while !sources.is_empty() {
            let is_ready = |source: &Source| {
                let on = source.left_join.iter().flatten().flat_map(|condition| &condition.reads);
                source
                    .reads
                    .iter()
                    .chain(on)
                    .all(|it| *it == source.cursor || !waiting.contains(it))
            };
            let lookup = |source: &Source| {
                let usable = source.left_join.as_ref().unwrap_or(&conditions).iter();
                // Another table's column tells rows apart better than a constant does.
                let lookups = usable
                    .filter_map(|it| Some((it.reads.len(), it.lookup(source.cursor, &waiting)?)));
                lookups.min_by_key(|(reads, _)| *reads == 1).map(|(_, lookup)| lookup)
            };
            let best =
                sources.iter().position(|source| is_ready(source) && lookup(source).is_some());
            // The first is always ready, since a source can only depend on those written before it.
            let source = sources.remove(best.unwrap_or(0));
            let lookup = lookup(&source);
            waiting.remove(&source.cursor);
            loops.push(Loop { source, lookup, filters: testable(&mut conditions, &waiting) });
        }
        Self { first, loops }
    }

    pub fn cursors(&self) -> Vec<Cursor> {
        self.loops.iter().map(|it| it.source.cursor).collect()
    }

    /// Calls `visit` with the cursors at each combination of rows that passes.
    pub fn run(&self, env: &Env, visit: &mut dyn FnMut() -> Result<()>) -> Result<()> {
        if all_hold(&self.first, env)? { run(&self.loops, env, visit) } else { Ok(()) }
    }
}

fn run(loops: &[Loop], env: &Env, visit: &mut dyn FnMut() -> Result<()>) -> Result<()> {
    let Some((Loop { source, lookup, filters }, inner)) = loops.split_first() else {
        return visit();
    };
    let mut rows = (source.rows)(env)?;
    if let Some(lookup) = lookup {
        rows = lookup.find(source.cursor, rows, env)?;
    }
    let mut descend = || if all_hold(filters, env)? { run(inner, env, visit) } else { Ok(()) };
    let mut has_match = false;
    for row in rows.iter() {
        env.spend(1)?;
        env.set(source.cursor, row.clone());
        if all_hold(source.left_join.as_deref().unwrap_or_default(), env)? {
            has_match = true;
            descend()?;
        }
    }
    if source.left_join.is_some() && !has_match {
        env.set(source.cursor, Row::default());
        descend()?;
    }
    Ok(())
}

fn all_hold(conditions: &[Condition], env: &Env) -> Result<bool> {
    for condition in conditions {
        if !condition.test.is_true(env)? {
            return Ok(false);
        }
    }
    Ok(true)
}
