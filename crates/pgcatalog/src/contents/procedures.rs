//! `pg_proc`: the scalar functions that queries can call, and those that `pg_type` names.

use std::sync::LazyLock;

use trefoil_scalar::Parameter;

use super::server::INTERNAL;
use super::{Rows, array, row};
use crate::catalog::{Catalog, OWNER, PG_CATALOG};
use crate::types::{PSEUDO_TYPES, TYPES, Ty};

const FIRST_OID: i64 = 7000;

pub(crate) struct Procedure {
    pub oid: i64,
    pub name: String,
    /// The oids of the types that it takes, and of the one that it gives.
    pub parameters: Vec<i64>,
    pub result: i64,
}

pub(crate) static PROCEDURES: LazyLock<Vec<Procedure>> = LazyLock::new(|| {
    let [unknown, any, any_array, any_element, ..] = PSEUDO_TYPES.map(|(oid, _)| oid);
    let oid = |parameter: &Parameter| match *parameter {
        Parameter::Exactly(ty) => Ty::from(ty).oid(),
        Parameter::Element => any_element,
        Parameter::Array => any_array,
        Parameter::Any => any,
    };
    let stems = TYPES.iter().map(|it| it.stem).chain(["array_"]);
    let of_types =
        stems.flat_map(|stem| ["in", "out", "recv", "send"].map(|suffix| [stem, suffix].concat()));
    let callable = trefoil_scalar::all()
        .filter(|it| it.name.starts_with(char::is_alphabetic) && !it.takes_decimal())
        .map(|it| (it.name.to_owned(), it.parameters.iter().map(oid).collect(), oid(&it.returns)));
    let mut all: Vec<_> =
        of_types.map(|name| (name, vec![unknown], unknown)).chain(callable).collect();
    // Every node must give a function the same oid.
    all.sort();
    let numbered = |((name, parameters, result), oid)| Procedure { oid, name, parameters, result };
    all.into_iter().zip(FIRST_OID..).map(numbered).collect()
});

/// The oid of the first function with this name.
pub(super) fn oid_of(name: &str) -> i64 {
    FIRST_OID + PROCEDURES.partition_point(|it| *it.name < *name) as i64
}

pub(super) fn pg_proc(rows: &mut Rows, _: &Catalog) {
    for it in PROCEDURES.iter() {
        row!(rows, oid: it.oid, proname: &*it.name, pronamespace: PG_CATALOG, proowner: OWNER,
            prolang: INTERNAL, procost: 1.0, prokind: "f", provolatile: "s", proparallel: "s",
            pronargs: it.parameters.len(), prorettype: it.result,
            proargtypes: array(it.parameters.iter().copied()), prosrc: &*it.name);
    }
}
