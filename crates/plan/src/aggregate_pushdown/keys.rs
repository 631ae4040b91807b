//! Sorts the keys of a `GROUP BY` by what they depend on.
//!
//! A key of tags is the same throughout a series, and most keys of time throughout the buckets of some
//! grid. The store groups by those tags and buckets, and the key's own expression, applied to them
//! afterwards, gives its value. Only the other keys are worked out for each row.

use datafusion::common::Column;
use datafusion::logical_expr::Expr;

use super::grid::Time;
use super::{Request, calendar, key_name, position_in};

/// Asks for the groups that these keys make, and returns the keys in terms of the answer.
pub(super) fn translate(request: &mut Request, mut keys: Vec<Expr>) -> Option<Vec<Expr>> {
    let (table, states) = (request.table, request.states);
    let time = Time { name: &table.columns[table.time].name, zone: &states.zone };
    let (mut of_tags, mut of_time) = (Vec::new(), Vec::new());
    let has_time = keys.iter().any(|key| time.is(key));
    for key in &mut keys {
        if let Some(tags) = request.only_tags(key).filter(|tags| !tags.is_empty()) {
            tags.into_iter().for_each(|tag| request.group_by(tag));
            of_tags.push(key.clone());
        } else if let Some(own) = calendar::grid_beneath(&time, key)
            && let Some(grid) = calendar::common_grid(request.grouping.grid.unwrap_or(own), own)
        {
            request.grouping.grid = Some(grid);
            of_time.push(key);
        } else {
            let formula = match request.spans(key).is_some() {
                true => {
                    let formula = request.formula(&Column::from_name(time.name).into())?;
                    request.spans(key)?.key = Some(formula);
                    formula
                }
                false => request.formula(key)?,
            };
            // The time itself cannot be a key beside the one that stands for spans.
            (!request.grouping.is_span_key(formula) || !has_time).then_some(())?;
            position_in(&mut request.grouping.row_keys, formula);
            *key = Column::from_name(key_name(formula)).into();
        }
    }

    // The store's groups are finer than those wanted, unless every tag is a key by itself.
    let is_key = |&tag: &usize| of_tags.iter().any(|key| request.tag(key) == Some(tag));
    if !request.grouping.tags.iter().all(is_key) {
        let formulas = of_tags.iter().map(|key| request.formula(key)).collect::<Option<_>>();
        request.grouping.tag_keys = formulas?;
    }
    if !of_time.iter().all(|key| time.grid(key) == request.grouping.grid) {
        let formulas = of_time.iter().map(|key| request.formula(key)).collect::<Option<_>>();
        request.grouping.time_keys = formulas?;
        return Some(keys);
    }
    for key in of_time {
        // The start of a bucket's start is that start.
        if time.is_start(key) && request.type_of(key)? == time.ty() {
            *key = Column::from_name(time.name).into();
        }
    }
    Some(keys)
}
