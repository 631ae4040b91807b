//! `pg_operator` and `pg_cast`, from the tables by which queries are typed.

use trefoil_scalar::Type;

use super::procedures::{oid_of, type_oid};
use super::{Rows, row};
use crate::catalog::{Catalog, OWNER, PG_CATALOG};
use crate::types::Ty;

const FIRST_OPERATOR: i64 = 9000;
const FIRST_CAST: i64 = 10_000;

pub(super) fn pg_operator(rows: &mut Rows, _: &Catalog) {
    let all = trefoil_scalar::all()
        .filter(|it| !it.name.contains(char::is_alphabetic) && !it.takes_decimal());
    for (it, oid) in all.zip(FIRST_OPERATOR..) {
        let (kind, left, right) = match &it.parameters[..] {
            [right] => ("l", 0, right),
            [left, right] => ("b", type_oid(left), right),
            _ => continue,
        };
        row!(rows, oid: oid, oprname: it.name, oprnamespace: PG_CATALOG, oprowner: OWNER, oprkind: kind,
            oprleft: left, oprright: type_oid(right), oprresult: type_oid(&it.returns));
    }
}

/// As in PostgreSQL, the casts that go by way of a value's text are left out.
pub(super) fn pg_cast(rows: &mut Rows, _: &Catalog) {
    let types = || Type::scalars().filter(|it| !matches!(it, Type::Decimal | Type::Unknown));
    let pairs = types().flat_map(|from| types().map(move |to| (from, to)));
    let is_listed = |&(from, to): &(Type, Type)| {
        let is_by_text = from.is_string() != to.is_string() && from != Type::Bool;
        from != to && from.coercion(to).is_some() && !is_by_text
    };
    for ((from, to), oid) in pairs.filter(is_listed).zip(FIRST_CAST..) {
        let context = match (from.fits(to), from.can_be_assigned_to(to)) {
            (true, _) => "i",
            (_, true) => "a",
            _ => "e",
        };
        row!(rows, oid: oid, castsource: Ty::from(from).oid(), casttarget: Ty::from(to).oid(),
            castfunc: oid_of(to.name()), castcontext: context, castmethod: "f");
    }
}
